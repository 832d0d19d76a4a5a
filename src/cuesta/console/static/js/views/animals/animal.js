// One animal: its fence, where it was last seen, and its collar.

import {
  createButton,
  createButtonRow,
  createFacts,
  createLinkButton,
  createNotFoundView,
  createNotice,
  createStack,
  createViewHeader,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatAge, formatDateTime, formatPercent, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { locateCollar } from "../../map/coordinates.js";
import { createNavigationLinks, formatPosition } from "../../map/position.js";
import {
  DELIVERY_LABELS,
  UNKNOWN_STATUS,
  describeCollar,
  describeContainment,
  describeFence,
  getAnimalName,
  getDeliveryState,
  getFenceName,
} from "../../status.js";
import {
  confirmRetirement,
  confirmTheft,
  promptForEarTag,
  promptForHerd,
  promptForReplacement,
  reviewRejoin,
} from "./animal-actions.js";
import { createDeliveryTrace } from "./delivery-trace.js";

const PLAN_INTERVAL_MS = 30_000;
const TRACE_INTERVAL_MS = 10_000;
const PLAN_FIELDS = ["herd_id", "desired_version", "due_version", "is_penned"];
const DELIVERY_TONES = { confirmed: "good", waiting: "waiting", unassigned: "neutral" };

export function createAnimalView(context, devEui) {
  const { api, store, map, buildLink } = context;
  const startPoller = (name, intervalMs, fields) =>
    context.startPoller(
      () => api.get(["collars", devEui, name]),
      intervalMs,
      () => fields.map((field) => store.findCollar(devEui)?.[field]).join(),
    );
  const poller = startPoller("plan", PLAN_INTERVAL_MS, PLAN_FIELDS);
  const tracePoller = startPoller("trace", TRACE_INTERVAL_MS, [...PLAN_FIELDS, "last_contact_at"]);
  const element = createStack();
  let isMapFitted = false;

  function update() {
    const collar = store.findCollar(devEui);
    if (!collar) return patchChildren(element, createNotFoundView().element);
    const plan = poller.data;
    const [point, fence] = [locateCollar(collar), plan?.current?.edit?.geometry];
    const previousFence = collar.handover !== "none" && plan?.current?.edit?.previous_geometry;
    map.showOverlay([
      { geometry: previousFence, style: "handover" },
      { geometry: fence, style: collar.has_due_fence ? "confirmed" : "unconfirmed" },
      { geometry: point, style: "highlight" },
    ]);
    if (!isMapFitted) map.fitGeometries([point, fence, previousFence]);
    isMapFitted = Boolean(plan);
    patchChildren(
      element,
      createViewHeader(getAnimalName(collar), buildLink("animals")),
      createStatusNotice(collar, store.source.isCurrent),
      createAnimalFacts(context, collar, plan),
      createButtonRow(
        createLinkButton(translate("History and proof"), buildLink("animal-history", getAnimalName(collar))),
        createLinkButton(translate("Track"), buildLink("track", collar.dev_eui)),
        createLinkButton(translate("Welfare"), buildLink("animal-welfare", getAnimalName(collar))),
        context.canEdit && createActions(context, collar),
      ),
      createDeliveryTrace(context, collar, tracePoller),
    );
  }

  return { element, update };
}

function createStatusNotice(collar, isCurrent) {
  if (!isCurrent) return createNotice(UNKNOWN_STATUS.tone, UNKNOWN_STATUS.title);
  const isAtRisk = collar.needs_attention || (collar.is_unfenced && collar.has_due_fence);
  const tone = isAtRisk ? "bad" : DELIVERY_TONES[getDeliveryState(collar)];
  // Until it has the due fence, a collar reports on an earlier one.
  const isWaiting = !collar.has_due_fence && collar.containment !== "escaped";
  const state = isWaiting ? DELIVERY_LABELS.waiting : describeContainment(collar);
  const [title, detail] = new Set([state, describeCollar(collar)].filter(Boolean));
  return createNotice(tone, title, detail);
}

function createActions(context, collar) {
  return [
    collar.is_penned
      ? createButton(translate("Return to herd"), () => reviewRejoin(context, collar), "primary")
      : createLinkButton(translate("Pen this animal"), context.buildLink("pen", collar.dev_eui)),
    createButton(translate("Change herd"), () => promptForHerd(context, [collar])),
    createButton(translate("Correct ear tag"), () => promptForEarTag(context, collar)),
    createButton(translate("Replace collar"), () => promptForReplacement(context, collar)),
    createButton(translate("Retire collar"), () => confirmRetirement(context, collar)),
    createButton(translate("Mark as stolen"), () => confirmTheft(context, collar)),
  ];
}

function createAnimalFacts({ store, buildLink }, collar, plan) {
  const { ranch, gateways } = store.state;
  const position = locateCollar(collar)?.coordinates;
  const nextMove = plan?.moves[0];
  const gateway = gateways.find((each) => each.gateway_id === collar.gateway_id);
  return createFacts(
    [translate("Herd"), createElement("a", { href: buildLink("herd", collar.herd_id) }, collar.herd_id)],
    [
      translate("Fence"),
      plan
        ? joinDetails(describeFence(plan.current?.edit), collar.is_penned && translate("In a pen"))
        : createElement("span.loading", {}, translate("Loading…")),
    ],
    [
      translate("Next move"),
      nextMove && joinDetails(getFenceName(nextMove.edit), formatDateTime(nextMove.starts_at, ranch)),
    ],
    [translate("Last heard"), collar.last_contact_at && formatAge(collar.last_contact_at, ranch.time)],
    [
      translate("Last position"),
      position && [
        joinDetails(formatPosition(position), formatAge(collar.position_at, ranch.time)),
        createNavigationLinks(position),
      ],
    ],
    [translate("Gateway"), gateway?.label ?? collar.gateway_id],
    [translate("Battery"), collar.battery_percent !== null && formatPercent(collar.battery_percent / 100)],
    [translate("Collar"), collar.dev_eui],
    [translate("Firmware"), collar.protocol && (collar.firmware_version ?? translate("Not reported"))],
  );
}
