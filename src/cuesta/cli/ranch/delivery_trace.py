"""Prints a collar's delivery trace."""

from cuesta.cli.common.output import print_json
from cuesta.cli.common.session import Columns, Session
from cuesta.client.ranch import RanchClient
from cuesta.delivery_states import WaitingReason
from cuesta.plurals import format_count
from cuesta.schema.delivery_trace import DeliveryTrace, TracedDownlink, TracedUplink

REASON_TEXTS = {
    WaitingReason.AWAITING_REPORT: "Nothing can happen until the collar's next report.",
    WaitingReason.DOWNLINK_QUEUED: "A fragment is queued at the network server.",
    WaitingReason.AWAITING_GROUP_FRAME: "The collar waits for a frame to its group.",
    WaitingReason.NO_GATEWAY: "No gateway that hears the collar can transmit.",
    WaitingReason.NO_AIRTIME: "The collar's gateways had no airtime for its last report.",
    WaitingReason.YIELDED: "The gateway's airtime went to older or urgent edits, or to better links.",
    WaitingReason.LATE_WEBHOOK: "The collar's last report arrived too late to be answered.",
    WaitingReason.WRONG_REGION: "The collar's last report was outside the radio region of its network.",
    WaitingReason.GATEWAY_FAILED: "The gateway did not transmit the last downlink.",
    WaitingReason.SERVER_UNAVAILABLE: "The network server is unavailable, or limits the rate of requests.",
    WaitingReason.SERVER_REJECTS: "The network server rejects downlinks to this collar.",
    WaitingReason.BACKING_OFF: "Many downlinks have had no effect, so they are sent less often.",
}
_UPLINK_COLUMNS: Columns[TracedUplink] = {
    "Uplink": lambda uplink: uplink.received_at,
    "Counter": lambda uplink: uplink.frame_counter,
    "Best gateway": lambda uplink: uplink.gateway_id,
    "Gateways": lambda uplink: uplink.gateway_count,
    "RSSI (dBm)": lambda uplink: uplink.rssi_dbm,
    "SNR (dB)": lambda uplink: uplink.snr_db,
    "SF": lambda uplink: uplink.spreading_factor,
    "Late": lambda uplink: uplink.is_late or None,
}
_DOWNLINK_COLUMNS: Columns[TracedDownlink] = {
    "Downlink": lambda downlink: downlink.decided_at,
    "Version": lambda downlink: downlink.version,
    "Fragment": lambda downlink: None if downlink.fragment_index is None else downlink.fragment_index + 1,
    "Gateway": lambda downlink: downlink.gateway_id,
    "State": lambda downlink: downlink.state,
    "Error": lambda downlink: downlink.error,
}


async def print_trace(session: Session, ranch: RanchClient, trace: DeliveryTrace) -> None:
    if session.as_json:
        print_json(trace)
        return
    if trace.waiting_reason:
        fragments = format_count(trace.fragment_count, "fragment")
        print(
            f"{trace.dev_eui} holds {len(trace.held_fragment_indices)} of {fragments} "
            f"of version {trace.target_version}. {REASON_TEXTS[trace.waiting_reason]}\n"
        )
    else:
        print(f"{trace.dev_eui} has nothing to receive.\n")
    await session.print_items(trace.uplinks, _UPLINK_COLUMNS, ranch)
    print()
    await session.print_items(trace.downlinks, _DOWNLINK_COLUMNS, ranch)
