// The signed-in person's own devices, and the row that shows anyone's device.

import {
  createButton,
  createList,
  createPlaceholder,
  createRow,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { patchChildren } from "../../dom.js";
import { formatDateTime } from "../../format.js";
import { translate } from "../../i18n.js";
import { showInvitation } from "./invitation.js";

export const POLL_INTERVAL_MS = 5_000;

export function createDevicesView(context) {
  const { api } = context.session;
  const poller = context.startPoller(() => api.listAll(["identity", "devices"]), POLL_INTERVAL_MS);
  const content = createStack();
  const renderRow = (device) =>
    createDeviceRow(context, device, ["identity", "devices", device.id], [
      translate(
        "That applies to the ranches of this device. In any other ranch it stays signed in until you accept a new invitation to that ranch here, or an owner there revokes it.",
      ),
    ]);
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

/** A DELETE of `path` revokes the device. `consequences` are further sentences for the confirmation. */
export function createDeviceRow(context, device, path, consequences = []) {
  const formatTime = (timestamp) => ({ time: formatDateTime(timestamp, context.store.state.ranch ?? {}) });
  const isInvited = device.status === "invited";
  const name = device.device_name ?? (isInvited ? translate("Invitation link") : translate("Unnamed device"));

  function describeUse() {
    if (device.is_current) return translate("This device");
    if (device.last_used_at) return translate("Last used {time}", formatTime(device.last_used_at));
    return isInvited ? translate("Not accepted yet") : translate("No use recorded");
  }

  const revokeDevice = () =>
    confirmRevocation(context, translate("Revoke the access of {name}", { name }), path, [
      translate("Its access here ends at once, and so does that of any device that was added from it."),
      ...consequences,
    ]);
  return createRow({
    title: name,
    details: [
      describeUse(),
      translate("Added {time}", formatTime(device.created_at)),
      device.expires_at && translate("Access until {time}", formatTime(device.expires_at)),
    ],
    trailing: !device.is_current && createButton(translate("Revoke"), revokeDevice),
  });
}

export function confirmRevocation({ session, refreshData }, title, path, sentences) {
  confirmAction({
    title,
    explanation: sentences.filter(Boolean).join(" "),
    submitLabel: translate("Revoke"),
    onConfirm: async (_, saveOnce) => {
      await saveOnce(session.api, { method: "DELETE", path }, title);
      await refreshData();
    },
  });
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
