// The people of a ranch or the staff of the cooperative, with their devices.
// A group is { title, path, roleOptions, defaultRole }, where `path` is the prefix of its API's paths.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createEmptyState,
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
import { confirmNewDevice, confirmRevocation, createDeviceRow, POLL_INTERVAL_MS } from "./devices.js";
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
  context.destinationPoller?.refresh();

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const allDevices = poller.data.flatMap((person) => person.devices);
    const cards = poller.data.map((person) => createPersonCard(context, group, person, allDevices));
    patchChildren(content, cards.length ? cards : createEmptyState(translate("Nobody has access yet.")));
  }

  const element = createStack(
    createViewHeader(group.title, context.buildLink("more")),
    createButton(translate("Invite someone"), () => promptForInvitation(context, group), "primary"),
    content,
  );
  return { element, update };
}

function createPersonCard(context, group, person, allDevices) {
  const { identity } = context.session;
  const isSelf = person.id === identity.person_id;
  const rows = person.devices.map((device) =>
    createDeviceRow(
      context,
      { ...device, is_current: device.id === identity.token_id },
      [...group.path, "tokens", device.id],
      listConsequences(context, person, [device], allDevices),
    ),
  );

  function addDevice() {
    const body = { name: person.name, role: person.role, expires_at: person.devices.at(-1).expires_at };
    confirmNewDevice(context, { path: [...group.path, "invitations"], body });
  }

  function removePerson() {
    const path = [...group.path, "people", person.id];
    confirmRevocation(context, translate("Revoke the access of {name}", person), path, [
      translate("{name} is signed out at once, and their open invitations stop working.", person),
      ...listConsequences(context, person, person.devices, allDevices),
    ]);
  }

  return createElement(
    "article.card",
    {},
    createCardHeader(person.name, joinDetails(ROLE_LABELS[person.role], isSelf && translate("You"))),
    createList(rows),
    !isSelf &&
      createButtonRow(
        createButton(translate("Add a device"), addDevice),
        createButton(translate("Role"), () => promptForRole(context, group, person)),
        createButton(translate("End access"), removePerson),
      ),
  );
}

/** Return `devices` and, recursively, the devices of `person` that they added, except the caller's. */
function includeAddedDevices(person, devices, callerTokenId) {
  const ids = devices.map((device) => device.id);
  const added = person.devices.filter(
    (other) => ids.includes(other.created_by) && !ids.includes(other.id) && other.id !== callerTokenId,
  );
  return added.length ? includeAddedDevices(person, [...devices, ...added], callerTokenId) : devices;
}

/** Return sentences on what else ends, and on what does not, when `selectedDevices` of `person` are revoked. */
function listConsequences({ session, destinationPoller }, person, selectedDevices, allDevices) {
  const devices = includeAddedDevices(person, selectedDevices, session.identity.token_id);
  const created = allDevices
    .filter((other) => devices.some((device) => device.id === other.created_by))
    .filter((other) => other.status === "active" && other.person_id !== person.id)
    .filter((other) => other.id !== session.identity.token_id);
  const listNames = (isInvited) =>
    created
      .filter((other) => Boolean(other.invitation_expires_at) === isInvited)
      .map((other) => other.name)
      .join(", ");
  const listDestinations = (personId, isUnassigned = false) =>
    (destinationPoller?.data ?? [])
      .filter((destination) => destination.person_id === personId && devices.length === person.devices.length)
      .filter((destination) => destination.is_unassigned === isUnassigned)
      .map((destination) => destination.id)
      .join(", ");
  const [programs, people] = [false, true].map(listNames);
  const own = listDestinations(person.id);
  const shared = listDestinations(null);
  const unassigned = listDestinations(null, true);
  return [
    programs && translate("The tokens that they created also stop working: {programs}.", { programs }),
    people && translate("The people whom they invited keep their access: {people}.", { people }),
    own && translate("Their notifications end: {own}.", { own }),
    shared && translate("The ranch's shared notifications continue: {shared}.", { shared }),
    unassigned &&
      translate("These notifications are withheld until you assign them: {unassigned}.", { unassigned }),
  ];
}

function promptForRole({ session, refreshData }, group, person) {
  async function saveRole(formData, saveOnce) {
    const body = { role: formData.get("role") };
    const request = { method: "PATCH", path: [...group.path, "people", person.id], body };
    await saveOnce(session.api, request, translate("Save {name}", person));
    await refreshData();
  }

  confirmAction(
    {
      title: person.name,
      explanation: translate("Tokens and open invitations that they created for others stop working."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: saveRole,
    },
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
      submitLabel: translate("Create link"),
      variant: "primary",
      onConfirm: createInvitation,
    },
    createNameField(translate("Name")),
    createRadioGroup(translate("Role"), "role", group.roleOptions, group.defaultRole),
    createField(translate("Access lasts"), createSelect({ name: "days" }, durations)),
  );
}
