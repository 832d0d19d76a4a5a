// Gateways as the lists and the maps show them.

import { compareText, distinguishNames, formatDuration, joinDetails } from "./format.js";
import { translate } from "./i18n.js";
import { createPoint } from "./map/coordinates.js";

/** Merge the API's items, one for each ranch and gateway. Those that are down come first, then the longest queue. */
export function mergeGateways(items) {
  const gatewaysById = new Map();
  const names = new Map(items.map(({ gateway_id: id, name }) => [id, { id, name: name ?? id }]));
  const getLabel = distinguishNames([...names.values()]);
  for (const item of items) {
    const previous = gatewaysById.get(item.gateway_id) ?? { pendingCount: 0, delayedHerds: [], ranchIds: [] };
    const delayedHerds = item.delayed_herds.map((herd) => ({ ...herd, ranch_id: item.ranch_id }));
    gatewaysById.set(item.gateway_id, {
      ...item,
      label: getLabel(names.get(item.gateway_id)),
      point: item.location && createPoint(item.location),
      pendingCount: previous.pendingCount + item.pending_collar_count,
      delayedHerds: [...previous.delayedHerds, ...delayedHerds],
      ranchIds: [...previous.ranchIds, item.ranch_id],
    });
  }
  return [...gatewaysById.values()].sort(
    (left, right) =>
      right.is_silent - left.is_silent ||
      right.backlog_s - left.backlog_s ||
      right.pendingCount - left.pendingCount ||
      compareText(left.label, right.label),
  );
}

export function getGatewayTone(gateway) {
  if (gateway.is_silent) return "bad";
  return gateway.pendingCount ? "waiting" : "good";
}

export function describeGateway(gateway) {
  const { pendingCount: count, backlog_s: backlogS, is_silent: isDown } = gateway;
  return joinDetails(
    isDown && translate("Down"),
    count
      ? translate("{count} collar waiting|{count} collars waiting", { count })
      : !isDown && translate("No queue"),
    !isDown && backlogS && translate("{duration} of queue", { duration: formatDuration(backlogS) }),
  );
}

export function createGatewayShape(gateway) {
  return {
    geometry: gateway.point,
    style: `gateway_${getGatewayTone(gateway)}`,
    label: gateway.is_silent ? joinDetails(gateway.label, translate("Down")) : gateway.label,
  };
}
