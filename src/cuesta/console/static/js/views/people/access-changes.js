// Dialogs that end access. Their consequences come from the server's dry run of the same request.

import { createButton, createHint, createNotice, createWarning } from "../../components.js";
import { closeDialogs, confirmAction, showErrorDialog } from "../../dialogs.js";
import { formatNames } from "../../format.js";
import { translate } from "../../i18n.js";

const WARNING_TEXTS = {
  last_owner: (names) =>
    translate("No owner stays signed in to {names}. Only the cooperative can then give access to it.", names),
  last_manager: () => translate("No manager stays signed in. Only the administrator can then manage the staff."),
  other_ranches_remain: (names) => translate("The access to these ranches continues: {names}.", names),
  staff_role_remains: () => translate("The role in the staff continues."),
  ranches_ended: (names) => translate("Its access ends at once in: {names}.", names),
  staff_role_ended: () => translate("Its role in the staff ends at once."),
  revocation_requested: () =>
    translate(
      "If it has another ranch or a staff role, it keeps that until an owner or manager there revokes it, or invites this device under your name. They are told at once.",
    ),
  unlisted_ranches_ended: () =>
    translate("The tokens and invitations that it created in other ranches also stop working."),
  devices_ended: (names) => translate("The devices that were added from it also stop working: {names}.", names),
  invitations_ended: (names) => translate("These open invitations also stop working: {names}.", names),
  tokens_ended: (names) => translate("The tokens that they created also stop working: {names}.", names),
  notifications_ended: (names) => translate("Their notifications end: {names}.", names),
  notifications_withheld: (names) =>
    translate("These addresses get no alerts until they are assigned: {names}.", names),
  shared_notifications_continue: (names) => translate("The ranch's shared notifications continue: {names}.", names),
  invited_people_remain: (names) => translate("The people whom they invited keep their access: {names}.", names),
};
const REMAINING_ACCESS_CODES = ["other_ranches_remain", "staff_role_remains"];

/** `request` is { method, path, query, body }. */
export async function fetchWarnings(api, { method, path, query, body }) {
  return (await api.send(method, path, body, { query: { ...query, dry_run: true } })).warnings;
}

export function createAccessWarning({ code, severity, parameters }) {
  const names = parameters.names.map((name) => name ?? translate("Unnamed device"));
  const text = WARNING_TEXTS[code]({ names: formatNames(names, Infinity) });
  if (severity === "danger") return createNotice("bad", text);
  return severity === "note" ? createHint(text) : createWarning(text);
}

export function confirmAccessChange({ session, refreshData }, { request, ...options }, ...content) {
  async function onConfirm(_, saveOnce) {
    await saveOnce(session.api, request, options.title);
    await refreshData();
  }
  confirmAction({ ...options, onConfirm }, content);
}

/** A DELETE of `path` ends the access. A manager is offered to end it in the remaining ranches too. */
export async function confirmRevocation(context, { title, explanation, path, query }) {
  const request = { method: "DELETE", path, query };
  const warnings = await fetchWarnings(context.session.api, request).catch((error) => {
    showErrorDialog(title, error);
  });
  if (!warnings) return;

  function extendToAllRanches() {
    const explanation = translate("This ends at once, in the staff and in every ranch.");
    confirmRevocation(context, { title, explanation, path, query: { all_ranches: true } });
  }

  closeDialogs();
  confirmAccessChange(
    context,
    { title, explanation, request, submitLabel: translate("Revoke") },
    warnings.map(createAccessWarning),
    warnings.some(({ code }) => REMAINING_ACCESS_CODES.includes(code)) &&
      createButton(translate("Include all ranches"), extendToAllRanches),
  );
}
