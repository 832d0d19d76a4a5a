// The signed-in person's own devices, and the row that shows anyone's device.

import {
  createButton,
  createHint,
  createList,
  createPlaceholder,
  createRow,
  createStack,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { patchChildren } from "../../dom.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { confirmRevocation } from "./access-changes.js";
import { showInvitation } from "./invitation.js";

export const POLL_INTERVAL_MS = 5_000;

export function createDevicesView(context) {
  const { api } = context.session;
  const loadDevices = () => api.listAll(["identity", "devices"], { include_revoked: true });
  const poller = context.startPoller(loadDevices, POLL_INTERVAL_MS);
  const content = createStack();
  const explanation = translate("You keep your roles and notifications.");
  const renderRow = (device) =>
    createDeviceRow(context, device, { path: ["identity", "devices", device.id], explanation });
  const update = () =>
    patchChildren(content, poller.data ? createList(poller.data.map(renderRow)) : createPlaceholder(poller));
  const addDevice = () => confirmNewDevice(context, { path: ["identity", "invitations"] });
  const element = createStack(
    createViewHeader(translate("My devices"), context.buildLink("more")),
    createButton(translate("Add a device"), addDevice, "primary"),
    content,
  );
  return { element, update };
}

/** `revocation` is { path, explanation }, where a DELETE of `path` revokes the device. */
export function createDeviceRow(context, device, revocation) {
  const formatTime = (timestamp) => ({ time: formatDateTime(timestamp, context.store.state.ranch ?? {}) });
  const isInvited = device.status === "invited";
  const isRevoked = device.status === "revoked";
  const name = device.device_name ?? (isInvited ? translate("Invitation link") : translate("Unnamed device"));

  function describeUse() {
    if (device.is_current) return translate("This device");
    if (device.last_used_at) return translate("Last used {time}", formatTime(device.last_used_at));
    return isInvited ? translate("Not accepted yet") : translate("No use recorded");
  }

  const title = translate("Revoke the access of {name}", { name });
  const revokeDevice = () => confirmRevocation(context, { title, ...revocation });
  const row = createRow({
    title: name,
    details: [
      describeUse(),
      joinDetails(...(device.ranch_names ?? [])),
      translate("Added {time}", formatTime(device.created_at)),
      device.expires_at && translate("Access until {time}", formatTime(device.expires_at)),
    ],
    trailing: !device.is_current && !isRevoked && createButton(translate("Revoke"), revokeDevice),
  });
  if (isRevoked) {
    const hint = translate(
      "Revoked in the ranches of this device. If it had others, ask an owner there whether it has ended.",
    );
    return [row, createHint(hint)];
  }
  const warning =
    device.revoked_elsewhere_at &&
    translate(
      "This device was revoked in another ranch ({time}), but still has access here. If it is lost, revoke it here too.",
      formatTime(device.revoked_elsewhere_at),
    );
  return [row, warning && createWarning(warning)];
}

/** `request` creates the invitation. */
export function confirmNewDevice({ session, refreshData }, request) {
  const title = translate("Add a device");
  confirmAction({
    title,
    explanation: translate("Open the link on the new device within 7 days."),
    submitLabel: translate("Create link"),
    variant: "primary",
    onConfirm: async (_, saveOnce) => {
      showInvitation(await saveOnce(session.api, request, title));
      refreshData();
    },
  });
}
