// Text for the API's answers about herds, collars and fences. The console derives no status of its own.

import { formatArea, formatDateTime, formatDuration, formatNumber, joinDetails } from "./format.js";
import { translate } from "./i18n.js";
import { getAuthorName } from "./roles.js";

// An estimate can be this old, and a collar that misses a report needs longer.
const MIN_ESTIMATE_S = 60;

export const UNKNOWN_STATUS = {
  tone: "neutral",
  title: translate("Status unknown"),
  detail: translate("Waiting for the server"),
};

export const CAUSE_LABELS = {
  never_heard: translate("Never heard: switched off or out of range"),
  silent: translate("Gone silent: out of range or lost"),
  low_battery: translate("Gone silent with a low battery"),
  key_mismatch: translate("Rejects fences: its key does not match"),
  unknown_version: translate("Holds a fence unknown to the server: choose a new one"),
  not_receiving: translate("Reports but receives nothing"),
  malformed_report: translate("Sends unreadable reports"),
  implausible_position: translate("Reports impossible positions"),
  storage_lost: translate("Lost its stored fence"),
  wrong_clock: translate("Its clock is wrong: it gets each move only when that is due"),
  no_valid_time: translate("Its clock is wrong: it gets each move only when that is due"),
  awaiting_report: translate("Waiting for its next report"),
  awaiting_downlink: translate("Has not yet received all of its fence"),
};

export const DELIVERY_LABELS = {
  confirmed: translate("Has its fence"),
  waiting: translate("Waiting for its fence"),
  unassigned: translate("No fence assigned"),
};

const CONTAINMENT_LABELS = {
  contained: translate("Inside its fence"),
  not_entered: translate("Not yet inside"),
  escaped: translate("Escaped"),
  no_fence: translate("Not fenced"),
};

// An open fence does not say where the animal is: it can already be in the new paddock, or never have left it.
const HANDOVER_LABELS = {
  open: translate("An earlier fence still applies"),
  straggling: translate("Several earlier fences still apply"),
};

const CHANGE_LABELS = {
  edit: translate("Fence changed"),
  transit: translate("Move through a corridor"),
  plan: translate("Plan changed"),
  cancellation: translate("Move cancelled"),
  rejoin: translate("Returned to the herd"),
  release: translate("Emergency release"),
  undo: translate("Change undone"),
  registration: translate("Collars registered"),
  replacement: translate("Collar replaced"),
  retirement: translate("Collar retired"),
  transfer: translate("Collar transferred"),
  herd_creation: translate("Herd created"),
  regrouping: translate("Animals changed herd"),
  merge: translate("Herds merged"),
  rename: translate("Herd renamed"),
  herd_deletion: translate("Herd deleted"),
};

export function getChangeName(change) {
  return CHANGE_LABELS[change.kind];
}

export function getAnimalName(collar) {
  return collar.animal_id ?? collar.dev_eui;
}

/** Return a key of DELIVERY_LABELS. */
export function getDeliveryState(collar) {
  if (!collar.has_due_fence) return "waiting";
  return collar.due_version && collar.containment !== "no_fence" ? "confirmed" : "unassigned";
}

export function describeCollar(collar) {
  if (collar.is_motionless) return translate("Has not moved for four hours");
  if (collar.is_pulse_limit_reached) return translate("At its pulse limit: the collar gives no more for up to a day");
  // A collar that has its fence can still have a fault, and its probable cause concerns a later move.
  const cause = collar.has_due_fence ? collar.flags[0] : collar.probable_cause;
  return CAUSE_LABELS[cause] ?? DELIVERY_LABELS[getDeliveryState(collar)];
}

export function describeContainment(collar) {
  const { containment, handover, flags } = collar;
  const isContained = containment === "contained";
  if (collar.is_unfenced) return translate("No fence holds it");
  if (isContained && flags.includes("silent")) return translate("Was inside when last heard");
  if (containment !== "escaped" && handover !== "none") return HANDOVER_LABELS[handover];
  if (isContained && !collar.has_due_fence) return translate("Inside the last fence that it received");
  return CONTAINMENT_LABELS[containment];
}

/** `fence` is an edit, a fence or move of a change set, or null. */
export function getFenceName(fence) {
  if (!(fence?.has_fence ?? fence?.geometry)) return translate("No fence");
  return fence.kind === "transit" ? translate("Corridor") : (fence.paddock_name ?? translate("Drawn fence"));
}

export function describeFence(fence) {
  return joinDetails(getFenceName(fence), fence?.area_ha && formatArea(fence.area_ha));
}

export function describeNextMove(edit, ranch) {
  return translate("Next: {fence}, {time}", {
    fence: getFenceName(edit),
    time: formatDateTime(edit.activate_at, ranch),
  });
}

export function describePaddock(paddock) {
  return joinDetails(paddock.label, formatArea(paddock.area_ha));
}

/** `record` is an edit or a change. */
export function describeAuthor(record, ranch) {
  return translate("{time} by {author}", {
    author: getAuthorName(record.author),
    time: formatDateTime(record.created_at, ranch),
  });
}

export function describeEstimate(estimate) {
  const [p90, minimum, maximum] = [estimate.p90_s, estimate.last_min_s, estimate.last_max_s].map((seconds) =>
    formatDuration(Math.max(seconds, MIN_ESTIMATE_S)),
  );
  // Nine in ten have confirmed.
  if (estimate.p90_s < 1) return translate("The last collar within about {maximum}", { maximum });
  return translate("9 in 10 collars in about {p90}, the last in {minimum} to {maximum}", {
    p90,
    minimum,
    maximum,
  });
}

/** Return { tone, title, detail, animals?, counts? } for a herd's readiness. `isCurrent` is that of its source. */
export function describeReadiness(herd, isCurrent) {
  if (!isCurrent) return UNKNOWN_STATUS;
  if (!herd.collar_count) return { tone: "neutral", title: translate("The herd is empty") };
  if (herd.readiness === "no_fence") {
    return {
      tone: "neutral",
      title: herd.is_released ? translate("Released: no fence") : translate("No fence"),
    };
  }
  const edit = herd.current_edit;
  const parameters = { fence: getFenceName(edit), count: herd.ready_count, total: herd.collar_count };
  const verdict = describeVerdict(herd);
  const alert = herd.readiness === "ready" && describeLooseAnimals(herd);
  return {
    ...(alert || verdict),
    animals: describeAnimalCounts(herd),
    detail: joinDetails(
      alert && verdict.title,
      isCancellingMoves(herd)
        ? translate("{fence}, sent again to cancel stored moves: {count} of {total} confirmed", parameters)
        : translate("{fence}: {count} of {total} confirmed", parameters),
      herd.waiting_count && edit?.estimate && describeEstimate(edit.estimate),
    ),
    counts: { good: herd.ready_count, empty: herd.waiting_count, bad: herd.attention_count },
  };
}

/** Only a new version of the due fence removes a stored move, so collars must confirm a fence that they have. */
function isCancellingMoves({ current_edit: edit, last_change: change, ...herd }) {
  const dueAt = Math.max(...[edit?.created_at, edit?.activate_at ?? edit?.created_at].map(Date.parse));
  const isAwaited = herd.may_still_switch_count > 0 && herd.ready_count < herd.collar_count;
  return isAwaited && Date.parse(change?.created_at) > dueAt && edit.versions.length > 1;
}

function describeAnimalCounts(herd) {
  const describeCount = (label, count) => count > 0 && `${label}: ${formatNumber(count)}`;
  return joinDetails(
    describeCount(translate("Inside"), herd.inside_count),
    describeCount(translate("An earlier fence still applies"), herd.previous_count),
    describeCount(translate("Unfenced"), herd.unfenced_count),
    describeCount(translate("Escaped"), herd.escaped_count),
  );
}

/** A herd can be ready while no fence holds some of its animals. That takes the place of the good verdict. */
function describeLooseAnimals({ escaped_count: escapedCount, unfenced_count: unfencedCount }) {
  if (escapedCount) {
    const parameters = { count: escapedCount };
    return { tone: "bad", title: translate("{count} animal has escaped|{count} animals have escaped", parameters) };
  }
  if (!unfencedCount) return null;
  const title = translate("{count} animal is unfenced|{count} animals are unfenced", { count: unfencedCount });
  return { tone: "bad", title };
}

function describeVerdict({ readiness, current_edit: edit, attention_count: count }) {
  if (readiness === "needs_attention") {
    return {
      tone: "bad",
      title: translate("Find {count} animal first|Find {count} animals first", { count }),
    };
  }
  if (readiness === "waiting") {
    return {
      tone: "waiting",
      title: edit && !edit.geometry ? translate("Removing the fence") : translate("Keep the gate closed"),
    };
  }
  const title = edit.paddock_name
    ? translate("You may open the gate to {paddock_name}", edit)
    : translate("You may open the gate to the current fence");
  return { tone: "good", title };
}
