// The ranches in the order of how late they will finish, each with the cause.

import {
  createButton,
  createEmptyState,
  createList,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createTile,
  createToneIcon,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatCollarCount, formatDuration, formatNumber, formatTime } from "../../format.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { createGatewayTile } from "../gateways/gateways.js";
import { promptForRanch } from "./new-ranch.js";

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
  const { store, map } = context;
  const element = createStack();
  map.fitGeometries(store.state.gateways.map((gateway) => gateway.point));

  function update() {
    const rows = store.state.ranches.map((ranch) => createRanchRow(context, ranch));
    const emptyState = createEmptyState(translate("No ranches yet."));
    patchChildren(
      element,
      createSummary(context),
      createSection(translate("Ranches, last to finish first"), rows.length ? createList(rows) : emptyState),
      hasRole(context.session.identity, "manager") &&
        createButton(translate("Add a ranch"), () => promptForRanch(context)),
    );
  }

  return { element, update };
}

function createSummary({ store, buildLink }) {
  const { ranches, gateways, nodes } = store.state;
  const sumField = (field) => ranches.reduce((sum, ranch) => sum + ranch[field], 0);
  const liveCount = nodes.filter((node) => node.is_live).length;
  return createElement(
    "div.tiles",
    {},
    createTile({
      tone: sumField("queue_length") ? "waiting" : "good",
      label: translate("Collars waiting"),
      value: formatNumber(sumField("queue_length")),
      detail: translate("of {count}", { count: sumField("collar_count") }),
    }),
    createGatewayTile(gateways, buildLink("gateways")),
    createTile({
      href: buildLink("nodes"),
      tone: liveCount === nodes.length ? "good" : "bad",
      label: translate("Servers running"),
      value: formatNumber(liveCount),
      detail: translate("of {count}", { count: nodes.length }),
    }),
  );
}

function createRanchRow({ buildLink }, ranch) {
  const { queue_length: count, collar_count: total, estimated_completion_at: completionTime } = ranch;
  const cause = CAUSES[ranch.cause];
  return createRow({
    href: buildLink("ranches", ranch.id),
    leading: createToneIcon(cause?.tone ?? "good"),
    title: ranch.name,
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
