// The console's own text for the API's problem and warning codes. The API's text is written for programmers,
// in English.

import { ApiError } from "./api.js";
import { formatNames } from "./format.js";
import { translate } from "./i18n.js";
import { IMPORT_PROBLEMS } from "./views/import-problems.js";

const INVALID_ID_TEXT = translate("A name has 1 to 64 characters, has no / and does not start with a dot.");

const describeConflict = () => translate("Not saved: someone else changed this meanwhile.");
const describeNarrowStrips = () => translate("A strip would be too narrow for a fence. Choose fewer strips.");
const describeOutage = () => translate("The server is not available at the moment.");
const describeTimeout = () => translate("The server is running, but took too long to answer.");

const NETWORK_FIELD_PROBLEMS = new Map([
  ["url", translate("No such server answers at this address.")],
  ["key", translate("The key is missing, or the server refuses it.")],
  ["region", translate("In this radio region, RX2 needs a spreading factor of 9 or less, and ChirpStack must use only RX2.")],
  ["gateway_broker_url", translate("Only ChirpStack has a broker, and its address starts with mqtt.")],
]);

// Each entry is (parameters, error) => text.
const PROBLEMS = {
  network_error: () => translate("The server cannot be reached. Check your connection."),
  server_unavailable: describeOutage,
  store_unavailable: describeOutage,
  store_disk_full: () => translate("Not saved: the server's disk is full. Tell the cooperative's staff."),
  read_timeout: describeTimeout,
  write_timeout: describeTimeout,
  preempted: describeOutage,
  stale_attempt: describeOutage,
  not_sent: () => translate("Not sent: there was no connection. Nothing has changed."),
  outcome_unknown: () =>
    translate("No answer arrived, so this may or may not have been saved. Check when you have a connection."),

  unauthorized: () => translate("This link or token is not valid. It may have been revoked."),
  token_expired: () => translate("This access has expired. Ask the ranch's owner for a new invitation."),
  token_suspended: () =>
    translate("This access is suspended after a restore of the server. Ask the cooperative to reinstate it."),
  invitation_used: () => translate("This invitation has already been used. Ask for a new one."),
  invitation_expired: () => translate("This invitation has expired. Ask for a new one."),
  person_change: (parameters) =>
    translate("This device is now signed in as {current_name}. Open the link again.", parameters),
  too_many_days: () => translate("That is too much data. Choose one herd, or fewer days."),
  too_many_collars: () => translate("Too many collars match. Add a filter."),
  not_stolen: describeConflict,
  reserved_name: (parameters) => translate("The name {name} is reserved. Choose another.", parameters),
  forbidden: () => translate("Your role does not allow this."),
  not_found: () => translate("This no longer exists. Someone may have removed it."),
  invalid_request: (_, { errors }) => describeInvalidFields(errors),
  invalid_id: () => INVALID_ID_TEXT,
  invalid_destination: () => translate("The server cannot send to that address. Check how it is written."),
  forecast_running: () => translate("Simulating. This can take a few minutes."),
  track_too_long: (parameters) => translate("A track has at most {limit} days. Choose a shorter period.", parameters),
  too_large: () => translate("This is too large for the server."),

  stale_version: describeConflict,
  plan_changed: describeConflict,
  feature_changed: () =>
    translate(
      "This has changed since you opened it, and now has the dashed shape. Save again to apply your changes to it.",
    ),
  superseded: () => translate("There is nothing to undo: a later change has replaced this one."),
  nothing_to_undo: () => translate("This herd has no earlier change to undo."),
  history_unavailable: () => translate("That is too long ago: the server no longer has it."),
  unknown_version: () =>
    translate("Some collars hold a fence that the server has lost. First send the fence where they are."),
  already_applied: () => translate("This was saved earlier, and has been removed since."),
  not_released: () => translate("No herd is released any more."),
  release_undone: () => translate("This release has been undone. Start a new one."),
  release_hazard: () => translate("Only the cooperative can end this hazard."),
  restored: describeConflict,
  unknown_herd: () => translate("This no longer exists. Someone may have removed it."),
  not_penned: () => translate("The animal already follows its herd."),
  destination_exists: (parameters) => translate("A destination called {name} already exists.", parameters),
  undelivered_events: () => translate("Not deleted: it has alerts that were never delivered."),
  ranch_exists: () => translate("Another ranch has that identifier."),
  network_exists: () => translate("Another network has that identifier."),
  default_network: () => translate("The settings of the cooperative's servers define this network."),
  invalid_network: ({ field }) => NETWORK_FIELD_PROBLEMS.get(field),
  invalid_shared_gateway: (parameters) => translate("Gateway {gateway_id} cannot be shared like that.", parameters),
  network_in_use: () => translate("A ranch still uses this network."),
  unknown_network: () => translate("This no longer exists. Someone may have removed it."),
  move_in_progress: () => translate("The ranch is still moving from another network. Finish that move first."),
  webhook_token_limit: () => translate("The network has two tokens. Revoke the previous one first."),
  key_change_forbidden: IMPORT_PROBLEMS.key_change_forbidden,
  key_change: (parameters) =>
    translate("Collar {dev_eui} is registered with another key. Leave the key empty to keep it.", parameters),
  placeholder_key: IMPORT_PROBLEMS.placeholder_key,
  duplicate_key: (parameters) => translate("Collar {dev_eui} has the same key as another collar.", parameters),
  herd_exists: (parameters) => translate("A herd called {herd_id} already exists.", parameters),
  herd_not_empty: () => translate("The herd still has animals."),
  collar_in_use: () => translate("Another animal wears that collar. Retire it there first."),
  other_ranch: () => translate("That collar belongs to another ranch. Ask the cooperative to transfer it."),
  same_collar: () => translate("The animal already wears that collar. Enter the DevEUI of the new one."),
  ear_tag_in_use: IMPORT_PROBLEMS.ear_tag_taken,
  ambiguous_ear_tag: (parameters) => translate("Several collars have the ear tag {animal_id}.", parameters),
  import_changed: describeConflict,
  far_from_herd: () => translate("The fence is far from where the animals were last seen."),
  no_current_fence: () => translate("A corridor needs a fence to start from, and the herd has none."),
  no_transit_fence: () =>
    translate("No safe corridor joins the two paddocks. Draw one as a move of its own."),
  transit_crosses_hazard: ({ names }) =>
    translate("The corridor would cross {names}. Draw one as a move of its own.", {
      names: formatNames(names),
    }),
  no_strips: describeNarrowStrips,
  cannot_simplify: describeNarrowStrips,
  fences_do_not_join: () =>
    translate("A move needs the paddock before it to stay open, but the two do not join."),
  move_during_transit: () => translate("Another move is planned while the corridor would be open."),
  duplicate_move_time: () => translate("Two moves have the same time. Change or cancel one."),
  end_before_start: () => translate("It would end before it starts. Choose a later end."),
  proof_too_large: () => translate("That period is too long for one proof. Choose a shorter one."),
  not_pending: () => translate("That move has already happened or was cancelled."),
  not_undoable: () => translate("This kind of change cannot be undone."),
  scheduled_move_conflict: () => translate("The herd has planned moves. Choose whether to keep or cancel them."),
  fence_removal: (parameters) =>
    translate("{herd_id} has no fence, so these animals would lose theirs.", parameters),
  future_time: () => translate("A proof covers only the past. Choose an earlier time."),
  queue_full: () => translate("Not saved: too many collars are still waiting for their fences."),
  activation_in_past: () => translate("That time has already passed. Choose a later one."),
  ambiguous_local_time: () => translate("The clocks change at that time. Choose another hour."),

  self_intersection: () => translate("Two edges cross at the red circle. Move a corner to separate them."),
  misplaced_hole: () =>
    translate("The exclusion zone at the red circle must lie inside the fence, clear of the others."),
  zero_area: () => translate("The corners lie on one line. Move one so that they enclose some land."),
  too_wide: () => translate("This is far larger than a paddock. Zoom in and draw it again."),
  too_many_corners: () => translate("There are more corners than a collar can hold. Delete some."),
};

// The entries are selected by the last part of the invalid field's location.
const FIELD_PROBLEMS = [
  [/^(name|animal_id)$/, translate("Enter a name of 1 to 200 characters.")],
  [/^ranch_id$/, translate("An identifier has only digits, letters without accents, dots and hyphens.")],
  [/(^|herd_|destination_)id$/, INVALID_ID_TEXT],
  [/^dev_eui$/, translate("A collar's DevEUI has 16 characters: digits and the letters A to F.")],
  [/^key$/, translate("A collar's key has 32 characters: digits and the letters A to F.")],
  [/(^|_)(at|until|date)(_local)?$/, translate("Enter a valid date and time, before the year 2100.")],
];

export function describeError(error) {
  if (!(error instanceof ApiError)) return error.message;
  if (error.isFileError && Object.hasOwn(IMPORT_PROBLEMS, error.code))
    return IMPORT_PROBLEMS[error.code](error.parameters);
  if (Object.hasOwn(PROBLEMS, error.code)) return PROBLEMS[error.code](error.parameters, error);
  if (error.status === 409)
    return translate("This conflicts with a recent change. Look at it and try again.");
  if (error.status === 429) return translate("The server is busy.");
  return error.status < 500 ? describeInvalidFields([]) : describeOutage();
}

function describeInvalidFields(errors) {
  const fieldNames = errors.map(({ location }) => location.split(".").at(-1));
  const texts = FIELD_PROBLEMS.filter(([pattern]) => fieldNames.some((name) => pattern.test(name)));
  return (
    texts.map(([, text]) => text).join(" ") || translate("The server refused this. Check what you entered.")
  );
}
