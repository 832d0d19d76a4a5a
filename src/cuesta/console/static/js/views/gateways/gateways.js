// The gateways of one ranch, or of the cooperative.

import {
  createBar,
  createEmptyState,
  createHint,
  createList,
  createRow,
  createRowValue,
  createStack,
  createTile,
  createToneIcon,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { formatNames, formatNumber, formatPercent, matchesSearch } from "../../format.js";
import { createSearchInput } from "../../forms.js";
import { describeGateway, getGatewayTone } from "../../gateway-status.js";
import { translate } from "../../i18n.js";

const MAX_ROW_COUNT = 50;

export function createGatewaysView({ store, map, buildLink, signal }) {
  const searchInput = createSearchInput(translate("Search gateways"), () => {
    store.searchRanches?.(searchInput.value, signal);
    update();
  });
  const results = createStack();
  store.searchRanches?.(searchInput.value, signal);
  map.fitGeometries(store.state.gateways.map((gateway) => gateway.point));

  function update() {
    const { gateways } = store.state;
    searchInput.hidden = gateways.length <= MAX_ROW_COUNT && !store.state.isPartial;
    const matches = gateways.filter((gateway) =>
      matchesSearch(searchInput.value, gateway.label, gateway.gateway_id),
    );
    const rows = matches.slice(0, MAX_ROW_COUNT).map((gateway) => createGatewayRow(gateway, buildLink));
    patchChildren(
      results,
      gateways.length ? createList(rows) : createEmptyState(translate("No gateway has been heard yet.")),
      matches.length > rows.length &&
        createHint(translate("{count} more", { count: matches.length - rows.length })),
      createHint(
        translate(
          "A gateway can send only a few messages a minute. The longest queue decides when a move ends.",
        ),
      ),
    );
  }

  return { element: createStack(searchInput, results), update };
}

function createGatewayRow(gateway, buildLink) {
  const tone = getGatewayTone(gateway);
  const utilization = Math.min(1, gateway.utilization);
  const herdIds = gateway.delayedHerds.map((herd) => herd.herd_id);
  return createRow({
    href: buildLink("gateway", gateway.gateway_id),
    leading: createToneIcon(tone),
    title: gateway.label,
    details: [
      describeGateway(gateway),
      herdIds.length > 0 && translate("Delays {names}", { names: formatNames(herdIds) }),
    ],
    trailing:
      !gateway.is_silent &&
      createRowValue(
        translate("{percent} used", { percent: formatPercent(utilization) }),
        createBar({ [tone]: utilization, empty: 1 - utilization }),
      ),
  });
}

export function createGatewayTile(gateways, href, downCount = gateways.filter((each) => each.is_silent).length) {
  const [first] = gateways;
  const downLabels = gateways.filter((each) => each.is_silent).map((each) => each.label);
  const tone = downCount ? "bad" : first ? getGatewayTone(first) : "neutral";
  return createTile({
    href,
    tone,
    label: downCount ? translate("Gateways down") : translate("Longest queue"),
    value: formatNumber(downCount || (first?.pendingCount ?? 0)),
    detail: downCount ? formatNames(downLabels) : first?.pendingCount ? first.label : translate("No queue"),
  });
}
