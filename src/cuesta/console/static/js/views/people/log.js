// Who changed access, keys and destinations, in one ranch or in the whole cooperative.

import { createRow, createStack, createViewHeader } from "../../components.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { getAuthorName, ROLE_LABELS } from "../../roles.js";
import { createNewestList } from "../newest-list.js";

const ACTIONS = {
  token_created: (entry) => translate("Token created for {subject}", entry),
  invitation_created: (entry) => translate("Invitation for {name}", { name: entry.subject }),
  invitation_accepted: (entry) => translate("{subject} accepted an invitation", entry),
  role_changed: (entry) => translate("New role for {subject}", entry),
  token_revoked: (entry) => translate("Access of {subject} revoked", entry),
  signed_out: (entry) => translate("{subject} signed out", entry),
  revoked_elsewhere: (entry) => translate("A device of {subject} was revoked in another ranch", entry),
  token_reinstated: (entry) => translate("Access of {subject} reinstated", entry),
  key_changed: (entry) => translate("Key of collar {subject} changed", entry),
  key_rotation_requested: (entry) => translate("New key requested for collar {subject}", entry),
  signing_key_rotated: () => translate("Signing key of the groups replaced"),
  keys_exported: () => translate("Collar keys exported"),
  destination_saved: (entry) => translate("Destination {subject} saved", entry),
  destination_changed: (entry) => translate("Notifications of {subject} changed", entry),
  destination_removed: (entry) => translate("Destination {subject} deleted", entry),
  network_saved: (entry) => translate("Network {subject} saved", entry),
  network_removed: (entry) => translate("Network {subject} deleted", entry),
};

export function createAccessLogView(context) {
  const list = createNewestList(context, {
    loadPage: (limit) => context.api.get(["access-log"], { limit }),
    createItemRow: (entry) => createEntryRow(context.store, entry),
    emptyText: translate("Nothing is recorded yet."),
  });
  const header = createViewHeader(translate("Access log"), context.buildLink("more"));
  return { element: createStack(header, list.element), update: list.update };
}

function createEntryRow(store, entry) {
  const { ranch } = store.state;
  const scope = !ranch && (entry.ranch_id ? store.getRanchName(entry.ranch_id) : translate("Staff"));
  return createRow({
    title: ACTIONS[entry.action](entry),
    details: [
      joinDetails(scope, ROLE_LABELS[entry.details.role], entry.details.device_name),
      joinDetails(formatDateTime(entry.occurred_at, ranch ?? {}), getAuthorName(entry.author)),
    ],
  });
}
