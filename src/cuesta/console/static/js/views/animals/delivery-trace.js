// Why a collar is waiting, and its latest radio traffic.

import { createHint, createList, createParagraph, createRow, createSection } from "../../components.js";
import { formatAge, formatNumber, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";

const REASON_LABELS = {
  awaiting_report: translate("Waiting for its next report"),
  downlink_queued: translate("The next part is queued at the network server"),
  awaiting_group_frame: translate("Waiting for a transmission to its herd"),
  no_gateway: translate("No gateway that hears it can transmit"),
  no_airtime: translate("Waiting for gateway airtime"),
  yielded: translate("Its gateway is serving other collars first"),
  late_webhook: translate("Its last report arrived too late to be answered"),
  wrong_region: translate("It transmits outside the radio region of its network"),
  server_unavailable: translate("The network server is unavailable"),
  server_rejects: translate("The network server rejects messages to this collar"),
  gateway_failed: translate("The gateway did not transmit the last part"),
  backing_off: translate("Many attempts have had no effect, so they are now less frequent"),
};

const STATE_LABELS = {
  queued: translate("Queued"),
  overdue: translate("Not reported as sent"),
  uncertain: translate("Not reported as sent"),
  unreported: translate("Not reported as sent"),
  sent: translate("Transmitted"),
  failed: translate("The gateway did not transmit it"),
  refused: translate("The network server is unavailable"),
  rejected: translate("Rejected by the network server"),
  cancelled: translate("Withdrawn before it was sent"),
};

export function createDeliveryTrace({ store }, collar, { data: trace, isCurrent }) {
  if (!trace || !isCurrent || !(trace.waiting_reason || trace.uplinks.length)) return null;
  const { ranch, gateways } = store.state;
  const getGatewayName = (id) => gateways.find((each) => each.gateway_id === id)?.label ?? id;
  const rows = [...trace.downlinks.map(describeDownlink), ...trace.uplinks.map(describeUplink)]
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time))
    .map(({ time, gatewayId, title, detail }) =>
      createRow({ title, details: [joinDetails(formatAge(time, ranch.time), getGatewayName(gatewayId)), detail] }),
    );
  // The next report will not end the wait of a collar that has a fault, which the page names above.
  const hasOtherCause = trace.waiting_reason === "awaiting_report" && collar.flags.length > 0;
  return createSection(
    translate("Delivery"),
    trace.waiting_reason && [
      !hasOtherCause && createParagraph(REASON_LABELS[trace.waiting_reason]),
      createHint(
        translate("Parts of the fence received: {held} of {total}", {
          held: trace.held_fragment_indices.length,
          total: trace.fragment_count,
        }),
      ),
    ],
    rows.length > 0 && createList(rows),
  );
}

function describeUplink(uplink) {
  const hasSignal = uplink.rssi_dbm !== null;
  return {
    time: uplink.received_at,
    gatewayId: uplink.gateway_id,
    title: uplink.is_late ? translate("Report received late") : translate("Report received"),
    detail: joinDetails(
      hasSignal && `${formatNumber(uplink.rssi_dbm)} dBm`,
      hasSignal && `SNR ${formatNumber(uplink.snr_db, 1)} dB`,
      `SF${uplink.spreading_factor}`,
    ),
  };
}

function describeDownlink(downlink) {
  const content =
    downlink.fragment_index === null
      ? translate("Radio settings")
      : translate("Fence part {number}", { number: downlink.fragment_index + 1 });
  return {
    time: downlink.decided_at,
    gatewayId: downlink.gateway_id,
    title: joinDetails(content, STATE_LABELS[downlink.state] ?? STATE_LABELS.queued),
    detail: downlink.state !== "cancelled" && downlink.error,
  };
}
