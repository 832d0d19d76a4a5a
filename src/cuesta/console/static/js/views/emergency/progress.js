// One release across ranches: its herds on the map, the collars that are still fenced, its undo and its end.

import {
  createBar,
  createButton,
  createButtonRow,
  createCaption,
  createHint,
  createLinkButton,
  createNotice,
  createPlaceholder,
  createRowValue,
  createSection,
  createStack,
  createToneIcon,
  createViewHeader,
} from "../../components.js";
import { confirmAction, showErrorDialog } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatDateTime, formatNames, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { createNavigationLinks, formatPosition } from "../../map/position.js";
import { hasRole } from "../../roles.js";
import { CAUSE_LABELS, getAnimalName, UNKNOWN_STATUS } from "../../status.js";
import {
  createHerdRow,
  createLimitedList,
  createWarningNotices,
  describeOrigin,
  describeStage,
  describeTotals,
  listAreaShapes,
  listMarkers,
} from "./texts.js";

const POLL_INTERVAL_MS = 4_000;
const COLLAR_PAGE_SIZE = 500;
const STATE_LABELS = {
  pending: translate("Saved, but its ranch is busy"),
  failed: translate("Not released: the request has failed"),
  fenced_again: translate("Fenced again by its ranch"),
  no_fence: translate("Left without a fence by its ranch"),
  resumed: translate("Its plan has resumed"),
  deleted: translate("Merged into another herd, or deleted"),
};
const CAUSES = {
  ...CAUSE_LABELS,
  ranch_pending: STATE_LABELS.pending,
  ranch_failed: STATE_LABELS.failed,
  fenced_again: STATE_LABELS.fenced_again,
  gateway_silent: translate("Its gateway is down"),
  awaiting_activation: CAUSE_LABELS.awaiting_report,
};
const TONE_ORDER = ["bad", "waiting", "neutral", "good"];

export function createProgressView(context, releaseId) {
  const { api, map, buildLink } = context;
  const path = ["releases", releaseId];
  async function loadProgress() {
    const [release, page] = await Promise.all([api.get(path), api.get([...path, "collars"], { limit: COLLAR_PAGE_SIZE })]);
    return { release, collars: page.items };
  }
  const poller = context.startPoller(loadProgress, POLL_INTERVAL_MS);
  const element = createStack();
  let isFitted = false;

  function update() {
    if (!poller.data) return patchChildren(element, createPlaceholder(poller));
    const { release, collars } = poller.data;
    const herds = release.herds.toSorted((a, b) => TONE_ORDER.indexOf(getTone(a)) - TONE_ORDER.indexOf(getTone(b)));
    const shapes = [...listMarkers(herds, (herd) => `herd_${getTone(herd)}`), ...listAreaShapes(release.geometry)];
    const unlocatedMarkers = listMarkers(release.unlocated_herds, () => "herd_unlocated");
    map.showOverlay([...listMarkers(collars, () => "fenced_collar"), ...unlocatedMarkers, ...shapes]);
    if (!isFitted) map.fitGeometries(shapes.map((shape) => shape.geometry));
    isFitted = true;
    const fencedCount = sumField(herds.filter((herd) => herd.state !== "resumed"), "fenced_count");
    patchChildren(
      element,
      createViewHeader(release.name, buildLink("emergency")),
      createStatus(release, fencedCount, poller.isCurrent),
      createWarningNotices(release),
      createFailures(context, release),
      createActions(context, release),
      createUnlocatedSection(context, release),
      collars.length > 0 &&
        createSection(
          translate("Still fenced"),
          createLimitedList(collars, (collar) => createCollarRow(context, collar), fencedCount),
        ),
      herds.length > 0 &&
        createSection(
          translate("Herds"),
          createLimitedList(herds, (herd) => createProgressRow(context, herd)),
        ),
      createHint(describeOrigin(release)),
    );
  }

  return { element, update };
}

function sumField(items, field) {
  return items.reduce((sum, item) => sum + item[field], 0);
}

function getTone({ state, fenced_count: fencedCount }) {
  if (state === "failed" || state === "fenced_again") return "bad";
  if (state === "resumed" || state === "deleted") return "neutral";
  return state === "pending" || fencedCount ? "waiting" : "good";
}

function createStatus(release, fencedCount, isCurrent) {
  const total = release.collar_count;
  const count = total - fencedCount;
  const progress = {
    tone: fencedCount ? "waiting" : "good",
    title: translate("{count} of {total} animals are free", { count, total }),
  };
  const undone = { tone: "neutral", title: translate("The release is undone") };
  const { tone, title, detail } = !isCurrent ? UNKNOWN_STATUS : release.undone_at ? undone : progress;
  return createElement(
    "div.gate",
    { role: "status" },
    createNotice(tone, title, detail, describeTotals(release), describeStage(release)),
    !release.undone_at && createBar({ good: count, empty: fencedCount }),
  );
}

function createProgressRow(context, herd) {
  const parameters = { count: herd.collar_count - herd.fenced_count, total: herd.collar_count };
  const trailing = herd.state !== "resumed" && createRowValue(translate("{count} of {total}", parameters));
  return createHerdRow(context, herd, { tone: getTone(herd), detail: STATE_LABELS[herd.state], trailing });
}

function createCollarRow({ store, buildLink }, collar) {
  const position = collar.position && [collar.position.longitude, collar.position.latitude];
  const name = createElement(
    "a",
    { href: buildLink("ranches", collar.ranch_id, "animal", collar.dev_eui) },
    getAnimalName(collar),
  );
  const details = [
    joinDetails(store.getRanchName(collar.ranch_id), collar.herd_id),
    CAUSES[collar.cause],
    position
      ? joinDetails(formatPosition(position), collar.position_at && formatDateTime(collar.position_at, {}))
      : translate("Position unknown"),
    position && createNavigationLinks(position),
  ];
  const tone = collar.cause.startsWith("awaiting") || collar.cause === "ranch_pending" ? "waiting" : "bad";
  return createElement("div.row", {}, createToneIcon(tone), createCaption(name, details));
}

function createUnlocatedSection(context, release) {
  const herds = release.unlocated_herds.toSorted((a, b) => b.is_in_area - a.is_in_area);
  function createUnlocatedRow(herd) {
    const body = { herds: [{ ranch_id: herd.ranch_id, herd_id: herd.herd_id }] };
    const title = translate("Release {name}", { name: herd.herd_id });
    const releaseHerd = () => confirmRequest(context, release, "extend", { title, body });
    return createHerdRow(context, herd, {
      tone: herd.is_in_area ? "bad" : "neutral",
      detail: herd.is_in_area ? translate("It has turned up in the area") : translate("Position unknown"),
      trailing: canOperate(context) && createButton(translate("Release"), releaseHerd),
      isLink: false,
    });
  }
  return herds.length > 0 && createSection(translate("Not released"), createLimitedList(herds, createUnlocatedRow));
}

function createFailures(context, release) {
  const names = release.failed_ranches.map((each) => context.store.getRanchName(each.ranch_id));
  const title = translate("Try again");
  const [action, body] = release.undone_at ? ["undo"] : ["extend", {}];
  const repeatRequest = () => confirmRequest(context, release, action, { title, body });
  return names.length > 0 && [createHint(formatNames(names)), canOperate(context) && createButton(title, repeatRequest)];
}

function canOperate({ session }) {
  return hasRole(session.identity, "operator");
}

function createActions(context, release) {
  const endHazard = () =>
    confirmRequest(context, release, "end", {
      title: translate("End the hazard"),
      explanation: translate("Farmers are no longer warned of the area. No fence changes."),
    });
  const extensionHref = context.buildLink("emergency-selection", release.id);
  return (
    canOperate(context) &&
    createButtonRow(
      !release.undone_at && createLinkButton(translate("Extend"), extensionHref),
      !release.undone_at && createButton(translate("Undo the release"), () => reviewUndo(context, release)),
      release.is_hazard && createButton(translate("End the hazard"), endHazard),
    )
  );
}

async function reviewUndo(context, release) {
  const title = translate("Undo the release");
  try {
    const preview = await context.api.send("POST", ["releases", release.id, "undo"], {}, { query: { dry_run: true } });
    const options = {
      title,
      submitLabel: translate("Restore fences"),
      explanation: translate("A fence holds an animal again only once it is back inside."),
    };
    const warnings = preview.warnings.filter((warning) => ["hazard_remains", "herds_left_alone"].includes(warning.code));
    confirmRequest(context, release, "undo", options, createWarningNotices({ warnings }));
  } catch (error) {
    showErrorDialog(title, error);
  }
}

function confirmRequest({ api, refreshData }, release, action, { title, body, ...options }, ...fields) {
  async function onConfirm(_, saveOnce) {
    await saveOnce(api, { path: ["releases", release.id, action], body }, title);
    await refreshData();
  }
  confirmAction({ title, submitLabel: title, ...options, onConfirm }, ...fields);
}
