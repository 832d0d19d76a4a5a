// The people of a ranch or the staff of the cooperative, with their devices.
// A group is { title, path, roleOptions, defaultRole }, where `path` is the prefix of its API's paths.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createEmptyState,
  createHint,
  createList,
  createPlaceholder,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { joinDetails } from "../../format.js";
import { createField, createNameField, createRadioGroup, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { ROLE_LABELS } from "../../roles.js";
import { confirmAccessChange, confirmRevocation, createAccessWarning, fetchWarnings } from "./access-changes.js";
import { confirmNewDevice, createDeviceRow, POLL_INTERVAL_MS } from "./devices.js";
import { showInvitation } from "./invitation.js";

const ACCESS_DAY_COUNTS = [1, 7, 30, 90, 365];

export function createPeopleView(context) {
  const roleOptions = {
    viewer: [ROLE_LABELS.viewer, translate("Sees everything, changes nothing")],
    farmer: [ROLE_LABELS.farmer, translate("Moves herds and edits the map")],
    owner: [ROLE_LABELS.owner, translate("Also invites and removes people")],
  };
  const path = ["ranches", context.store.state.ranch.id];
  return createGroupView(context, { title: translate("People"), path, roleOptions, defaultRole: "farmer" });
}

export function createStaffView(context) {
  const roleOptions = {
    observer: [ROLE_LABELS.observer, translate("Sees everything, changes nothing")],
    operator: [ROLE_LABELS.operator, translate("Moves herds in any ranch, and edits gateways")],
    manager: [ROLE_LABELS.manager, translate("Also adds ranches, people and notifications")],
  };
  const group = { title: translate("Staff"), path: ["staff"], roleOptions, defaultRole: "operator" };
  return createGroupView(context, group);
}

function createGroupView(context, group) {
  const loadPeople = () => context.session.api.listAll([...group.path, "people"]);
  const poller = context.startPoller(loadPeople, POLL_INTERVAL_MS);
  const content = createStack();

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    if (context.memberPoller) context.memberPoller.data = poller.data; // The page's banner shows these too.
    const cards = poller.data.map((person) => createPersonCard(context, group, person));
    patchChildren(content, cards.length ? cards : createEmptyState(translate("Nobody has access yet.")));
  }

  const element = createStack(
    createViewHeader(group.title, context.buildLink("more")),
    createButton(translate("Invite someone"), () => promptForInvitation(context, group), "primary"),
    content,
  );
  return { element, update };
}

function createPersonCard(context, group, person) {
  const { identity } = context.session;
  const ownAccesses = [identity, ...identity.ranches];
  const isCurrent = (device) => ownAccesses.some((access) => access.token_id === device.id);
  const isSelf = person.devices.some(isCurrent);
  const explanation = translate(
    "Its access here ends at once. If it has other ranches, it keeps them and their owners are told. {name} can revoke it under My devices, on a device that has them.",
    person,
  );
  const rows = person.devices.map((device) =>
    createDeviceRow(
      context,
      { ...device, is_current: isCurrent(device) },
      { path: [...group.path, "tokens", device.id], explanation },
    ),
  );
  const addDevice = () =>
    confirmNewDevice(context, { path: [...group.path, "invitations"], body: { person_id: person.id } });
  const removePerson = () =>
    confirmRevocation(context, {
      title: translate("Revoke the access of {name}", person),
      explanation: translate("{name} loses access here at once, on every device.", person),
      path: [...group.path, "people", person.id],
    });

  return createElement(
    "article.card",
    {},
    createCardHeader(person.name, joinDetails(ROLE_LABELS[person.role], isSelf && translate("You"))),
    rows.length ? createList(rows) : createHint(translate("Signed out on every device. Their notifications continue.")),
    !isSelf &&
      createButtonRow(
        createButton(translate("Add a device"), addDevice),
        createButton(translate("Role"), () => promptForRole(context, group, person)),
        createButton(translate("End access"), removePerson),
      ),
  );
}

function promptForRole(context, group, person) {
  const options = { title: person.name, submitLabel: translate("Save") };

  async function saveRole(formData, saveOnce) {
    const role = formData.get("role");
    const request = { method: "PATCH", path: [...group.path, "people", person.id], body: { role } };
    const warnings = (await fetchWarnings(context.session.api, request)).filter(({ severity }) => severity !== "note");
    if (warnings.length) {
      const explanation = `${translate("Role")}: ${ROLE_LABELS[role]}`;
      return confirmAccessChange(context, { ...options, explanation, request }, warnings.map(createAccessWarning));
    }
    await saveOnce(context.session.api, request, translate("Save {name}", person));
    await context.refreshData();
  }

  confirmAction(
    { ...options, variant: "primary", onConfirm: saveRole },
    createRadioGroup(translate("Role"), "role", group.roleOptions, person.role),
  );
}

function promptForInvitation({ session, store, refreshData }, group) {
  const now = Date.parse(store.state.time);

  async function createInvitation(formData, saveOnce) {
    const dayCount = Number(formData.get("days"));
    const body = {
      name: formData.get("name").trim(),
      role: formData.get("role"),
      expires_at: dayCount ? new Date(now + dayCount * 86_400_000).toISOString() : null,
    };
    const request = { path: [...group.path, "invitations"], body };
    showInvitation(await saveOnce(session.api, request, translate("Invitation for {name}", body)));
    refreshData();
  }

  const durations = [
    [0, translate("Until revoked")],
    ...ACCESS_DAY_COUNTS.map((count) => [count, translate("{count} day|{count} days", { count })]),
  ];
  confirmAction(
    {
      title: translate("Invite someone"),
      explanation: translate("This adds a new person. For someone who is listed, choose Add a device."),
      submitLabel: translate("Create link"),
      variant: "primary",
      onConfirm: createInvitation,
    },
    createNameField(translate("Name")),
    createRadioGroup(translate("Role"), "role", group.roleOptions, group.defaultRole),
    createField(translate("Access lasts"), createSelect({ name: "days" }, durations)),
  );
}
