// Gateway load, for one ranch and for the cooperative page.

import {
  createBar,
  createEmptyState,
  createHint,
  createList,
  createRow,
  createSection,
  createStack,
  createTile,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatCount, formatNumber, formatPercent, joinDetails } from "../format.js";
import { buildHref } from "../router.js";
import { rankGateways } from "../status.js";

// Above this utilization, collars wait for the gateway rather than for their own next report.
const SATURATED_UTILIZATION = 0.8;

export function createGatewaysView({ store }) {
  const element = createStack();

  function update() {
    const rows = rankGateways(store.state.gateways).map((gateway) => createGatewayRow(gateway));
    const content = rows.length ? createList(rows) : createEmptyState("No gateway has been heard yet.");
    const hint =
      "A gateway can send only a few messages a minute. The longest queue decides when a move ends.";
    patchChildren(element, createSection("Gateways, longest queue first", content), createHint(hint));
  }

  return { element, update };
}

function selectGatewayTone(gateway) {
  if (!gateway?.pending_collar_count) return "good";
  return gateway.utilization >= SATURATED_UTILIZATION ? "bad" : "waiting";
}

export function createGatewayTile(gateways, href) {
  const [busiest] = rankGateways(gateways);
  const count = busiest?.pending_collar_count ?? 0;
  return createTile({
    href,
    tone: selectGatewayTone(busiest),
    label: "Longest queue",
    value: formatNumber(count),
    detail: count ? `at ${busiest.gateway_id}` : "at any gateway",
  });
}

/** With `ranch`, the row names that ranch and links to it. */
export function createGatewayRow(gateway, ranch) {
  const tone = selectGatewayTone(gateway);
  const utilization = Math.min(1, gateway.utilization);
  return createRow({
    href: ranch && buildHref("ranches", ranch.id, "gateways"),
    title: gateway.gateway_id,
    details: [
      joinDetails(
        tone === "bad" && "At capacity",
        `${formatCount(gateway.pending_collar_count, "collar")} waiting`,
      ),
      joinDetails(ranch?.name, `${formatNumber(gateway.downlinks_per_minute, 1)} downlinks/min`),
    ],
    trailing: createElement(
      "span.detail.row-value.gauge",
      {},
      `${formatPercent(utilization)} used`,
      createBar({ [tone]: utilization, empty: 1 - utilization }),
    ),
  });
}
