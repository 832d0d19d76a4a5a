// The ranches in the order of how late they will finish, each with the cause.

import {
  createButton,
  createEmptyState,
  createHint,
  createList,
  createNotice,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createTile,
  createToneIcon,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { distinguishNames, formatCollarCount, formatDuration, formatNumber, formatTime } from "../../format.js";
import { createSearchInput } from "../../forms.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { createGatewayTile } from "../gateways/gateways.js";
import { promptForRanch } from "./new-ranch.js";

const MAX_UNMENTIONED_AGE_S = 15;
const CAUSES = {
  gateway_silent: { tone: "bad", describe: (ranch) => translate("Gateway {gateway_name} is down", ranch) },
  gateway_backlog: {
    tone: "waiting",
    describe: (ranch) => translate("Queue at gateway {gateway_name}", ranch),
  },
  awaiting_reports: { tone: "waiting", describe: () => translate("Waiting for the collars to report") },
  unreachable_collars: {
    tone: "bad",
    describe: ({ unreachable_count: count }) =>
      translate("{count} collar is unreachable|{count} collars are unreachable", { count }),
  },
};

export function createDawnView(context) {
  const { store, map, signal } = context;
  const [summary, list] = [createStack(), createStack()];
  const searchInput = createSearchInput(translate("Search ranches"), () => store.searchRanches(searchInput.value, signal));
  store.searchRanches(searchInput.value, signal);
  map.fitGeometries(store.state.gateways.map((gateway) => gateway.point));

  function update() {
    const { ranches, totals, isPartial } = store.state;
    const getTitle = distinguishNames(ranches);
    const rows = ranches.map((ranch) => createRanchRow(context, ranch, getTitle(ranch)));
    const emptyState = !totals.ranch_count && createEmptyState(translate("No ranches yet."));
    searchInput.hidden = !isPartial;
    patchChildren(summary, createSummary(context), createAgeNotices(store.state));
    patchChildren(
      list,
      createSection(translate("Ranches, last to finish first"), rows.length ? createList(rows) : emptyState),
      isPartial && createHint(translate("{count} more", { count: totals.ranch_count - rows.length })),
      hasRole(context.session.identity, "manager") &&
        createButton(translate("Add a ranch"), () => promptForRanch(context)),
    );
  }

  return { element: createStack(summary, searchInput, list), update };
}

/** The server counts a large fleet in turns, and faster while this page is open. */
function createAgeNotices({ time, summarized_at: summarizedAt, totals: { unsummarized_count: count } }) {
  const ageS = (Date.parse(time) - Date.parse(summarizedAt)) / 1000;
  const ageText = ageS > MAX_UNMENTIONED_AGE_S && formatDuration(ageS);
  return [
    count > 0 &&
      createNotice("waiting", translate("{count} ranch is not counted yet|{count} ranches are not counted yet", { count })),
    ageText && createHint(translate("These figures are up to {duration} old.", { duration: ageText })),
  ];
}

function createSummary({ store, buildLink }) {
  const { totals, gateways, nodes } = store.state;
  const liveCount = nodes.filter((node) => node.is_live).length;
  return createElement(
    "div.tiles",
    {},
    createTile({
      tone: totals.queue_length || totals.unsummarized_count ? "waiting" : "good",
      label: translate("Collars waiting"),
      value: formatNumber(totals.queue_length),
      detail: translate("of {count}", { count: totals.collar_count }),
    }),
    createGatewayTile(gateways, buildLink("gateways"), totals.silent_gateway_count),
    createTile({
      href: buildLink("nodes"),
      tone: liveCount === nodes.length ? "good" : "bad",
      label: translate("Servers running"),
      value: formatNumber(liveCount),
      detail: translate("of {count}", { count: nodes.length }),
    }),
  );
}

function createRanchRow({ buildLink }, ranch, title) {
  const { queue_length: count, collar_count: total, estimated_completion_at: completionTime } = ranch;
  const cause = CAUSES[ranch.cause];
  return createRow({
    href: buildLink("ranches", ranch.id),
    leading: createToneIcon(cause?.tone ?? "good"),
    title,
    details: [
      cause?.describe(ranch),
      count ? translate("{count} of {total} collars waiting", { count, total }) : formatCollarCount(total),
      completionTime &&
        ranch.blocked_count > 0 &&
        translate(
          "The estimate does not apply to {count} collar behind it|The estimate does not apply to {count} collars behind it",
          { count: ranch.blocked_count },
        ),
    ],
    trailing:
      completionTime &&
      createRowValue(
        createElement("strong", {}, formatDuration(ranch.estimated_remaining_s)),
        createElement("br"),
        formatTime(completionTime, ranch),
      ),
  });
}
