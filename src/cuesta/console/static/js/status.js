// Derives the console's answers from API data: a gate's verdict, the animals to find, the busiest gateway.

import { compareText, formatCount, formatDuration, formatNumber, joinDetails } from "./format.js";

// `voidsReceipt` means that the collar no longer enforces the version that it last confirmed.
const CAUSES = {
  never_heard: { text: "Never heard: switched off or out of range" },
  silent: { text: "Gone silent: out of range or lost", needsVisit: true },
  low_battery: { text: "Gone silent with a low battery" },
  key_mismatch: { text: "Rejects fences: its key does not match", needsVisit: true },
  unknown_version: { text: "Holds a fence unknown to the server: choose a new one", voidsReceipt: true },
  not_receiving: { text: "Reports but receives nothing", needsVisit: true },
  malformed_report: { text: "Sends unreadable reports", needsVisit: true },
  storage_lost: { text: "Lost its stored fence", voidsReceipt: true },
  awaiting_report: { text: "Waiting for its next report" },
  awaiting_downlink: { text: "Waiting for gateway airtime" },
  awaiting_activation: { text: "Holds the fence until its start time" },
};

export const STATUS_LABELS = {
  synced: "Synced",
  pending: "Waiting",
  stored: "Scheduled",
  unreachable: "Unreachable",
  unassigned: "No fence assigned",
};

export const CONTAINMENT_LABELS = {
  contained: "Inside its fence",
  not_entered: "Not yet inside",
  escaped: "Escaped",
  no_fence: "Enforces no fence",
};

export function getAnimalName(collar) {
  return collar.animal_id ?? collar.dev_eui;
}

export function describeCause(collar) {
  // A synced collar has no probable cause, but it can still have a fault.
  const cause = collar.probable_cause ?? collar.flags[0];
  return CAUSES[cause]?.text ?? cause;
}

export function isUnconfirmed(collar) {
  return collar.status === "pending" || collar.status === "unreachable";
}

/** Whether waiting is unlikely to resolve this animal's state. */
export function needsVisit(collar) {
  const hasFault = collar.flags.some((flag) => CAUSES[flag]?.needsVisit);
  return hasFault || collar.status === "unreachable" || collar.containment === "escaped";
}

/**
 * Return { tone, title, detail, counts } for a herd. The tone is "good" only if every collar that is now in
 * the herd has confirmed the herd's current fence or a later one.
 */
export function decideGate(herd, isCurrent) {
  const edit = herd.current_edit;
  if (!isCurrent) return { tone: "neutral", title: "Status unknown", detail: "Waiting for the server" };
  if (!herd.collars.length) return { tone: "neutral", title: "No collars", detail: "The herd is empty" };
  if (!edit) return { tone: "neutral", title: "No fence", detail: "The herd has no fence in force" };

  const { pending, stored, unreachable, superseded } = edit.progress;
  const lagging = herd.collars.filter((collar) => !hasCurrentFence(collar, herd));
  // The two sources are separate reads, so the more cautious count applies.
  const missingCount = Math.max(lagging.length, pending + stored + unreachable);
  const totalCount = Math.max(herd.collars.length, missingCount);
  const blockedCount = lagging.filter(needsVisit).length;
  const counts = { good: totalCount - missingCount, waiting: missingCount - blockedCount, bad: blockedCount };
  const detail = joinDetails(
    `${formatNumber(counts.good)} of ${formatNumber(totalCount)} confirmed`,
    counts.waiting &&
      edit.estimated_remaining_s &&
      `about ${formatDuration(edit.estimated_remaining_s)} left`,
    superseded && `${formatCount(superseded, "collar")} since given another fence`,
  );
  return { ...selectVerdict(edit, counts), detail, counts };
}

function hasCurrentFence(collar, herd) {
  if (collar.flags.some((flag) => CAUSES[flag]?.voidsReceipt)) return false;
  // While a move is scheduled, a collar is not synced although it enforces the current fence.
  const isSettled = collar.status === "synced" || herd.scheduled_edits.length > 0;
  return isSettled && collar.confirmed_version >= herd.current_edit.version;
}

function selectVerdict(edit, { waiting, bad }) {
  if (waiting)
    return { tone: "waiting", title: edit.geometry ? "Keep the gate closed" : "Removing the fence" };
  if (bad) return { tone: "bad", title: `Find ${formatCount(bad, "animal")} first` };
  if (!edit.geometry) return { tone: "neutral", title: "Fence removed" };
  return { tone: "good", title: "You may open the gate" };
}

/** Return the gateways with the longest queue first. */
export function rankGateways(gateways) {
  return gateways.toSorted(
    (left, right) =>
      right.pending_collar_count - left.pending_collar_count ||
      right.utilization - left.utilization ||
      compareText(left.gateway_id, right.gateway_id),
  );
}
