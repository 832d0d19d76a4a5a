// Where the notifications of a ranch, or of the whole cooperative, go.
// A manager adds destinations, and a farmer selects their events.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createEmptyState,
  createFacts,
  createHint,
  createNotice,
  createPlaceholder,
  createStack,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { confirmAction, showDialog, showErrorDialog } from "../../dialogs.js";
import { createElement, patchChildren, setChildren } from "../../dom.js";
import { EVENT_TYPES } from "../../event-types.js";
import { formatDateTime, joinDetails } from "../../format.js";
import {
  createChoice,
  createField,
  createIdField,
  createInputField,
  createSelect,
} from "../../forms.js";
import { LANGUAGE, LANGUAGE_NAMES, translate } from "../../i18n.js";
import { describeIdentity, hasRole } from "../../roles.js";

const PEOPLE_INTERVAL_MS = 30_000;
const MAX_COUNTED_EVENTS = 1000;
const SHARED_VALUE = "ranch";

export function createNotificationsView(viewContext) {
  const peoplePoller = viewContext.startPoller(() => loadPeople(viewContext), PEOPLE_INTERVAL_MS);
  const context = { ...viewContext, peoplePoller, isCooperative: !viewContext.store.state.ranch };
  const poller = context.startPoller(() => context.api.listAll(["destinations"]));
  const isManager = hasRole(context.session.identity, "manager");
  const content = createStack();
  const addButton = createButton(translate("Add destination"), () => promptForDestination(context), "primary");
  addButton.disabled = true;

  function update() {
    // A form that opens before the people have loaded cannot say whose the destination is.
    const lacksPeople = hasRole(context.session.identity, "owner") && !peoplePoller.data;
    addButton.disabled = lacksPeople;
    if (lacksPeople) return patchChildren(content, createPlaceholder(peoplePoller));
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    if (context.destinationPoller) context.destinationPoller.data = poller.data; // For the page's banner.
    const cards = poller.data.map((destination) => createDestinationCard(context, destination));
    patchChildren(content, cards.length ? cards : createEmptyState(translate("Nobody is notified yet.")));
  }

  const element = createStack(
    createViewHeader(translate("Notifications"), context.buildLink("more")),
    content,
    isManager
      ? addButton
      : createHint(translate("To add an email address, a phone or a chat, ask the cooperative.")),
  );
  return { element, update };
}

/** Returns the people whom this user can assign a destination to, or null. */
async function loadPeople({ api, session, store }) {
  if (!hasRole(session.identity, "owner")) return null;
  const staff = hasRole(session.identity, "manager") ? await session.api.listAll(["staff", "people"]) : [];
  return [...(store.state.ranch ? await api.listAll(["people"]) : []), ...staff];
}

function getSharedLabel({ isCooperative }) {
  return isCooperative ? translate("The whole staff") : translate("The whole ranch");
}

function describeHolder(context, destination) {
  if (destination.is_unassigned) return translate("Not assigned yet");
  return destination.person_name ?? getSharedLabel(context);
}

function createDestinationCard(context, destination) {
  const { identity } = context.session;
  const isOwn = context.canEdit && destination.person_id === identity.person_id;
  const labels = destination.event_types.map((type) => EVENT_TYPES[type]?.label);
  return createElement(
    "article.card",
    {},
    createCardHeader(destination.id, joinDetails(getServiceName(destination), LANGUAGE_NAMES[destination.language])),
    createFacts([translate("Belongs to"), describeHolder(context, destination)]),
    createDeliveryNotice(destination, context.store.state.ranch ?? {}, hasRole(identity, "manager")),
    createHint(joinDetails(...labels) || translate("No events are selected.")),
    (isOwn || hasRole(identity, "owner")) &&
      createButtonRow(
        destination.is_unassigned &&
          createButton(translate("Assign"), () => promptForHolder(context, destination), "primary"),
        hasRole(identity, "manager") &&
          destination.has_access &&
          createButton(translate("Change address"), () => promptForAddress(context, destination)),
        createButton(translate("Choose events"), () => promptForSubscription(context, destination)),
        destination.has_access &&
          createButton(translate("Send a test"), () => sendTestMessage(context, destination)),
        createButton(translate("Delete"), () => confirmDeletion(context, destination)),
      ),
  );
}

function describeFailure({ label, failing_since: failingSince }, ranch) {
  return joinDetails(label, translate("Failing since {time}", { time: formatDateTime(failingSince, ranch) }));
}

function describeUndelivered(count) {
  if (count >= MAX_COUNTED_EVENTS) return translate("At least {count} alerts are waiting.", { count });
  return count > 0 && translate("{count} alert is waiting.|{count} alerts are waiting.", { count });
}

function createDeliveryNotice(destination, ranch, isManager) {
  const undelivered = describeUndelivered(destination.undelivered_count);
  if (destination.is_suspended) {
    return createNotice(
      "bad",
      translate("Suspended after a restore"),
      translate("Messages are kept until the administrator reinstates it."),
      undelivered,
    );
  }
  if (!destination.has_access) {
    return createNotice("neutral", translate("Ended with the access of {person_name}", destination));
  }
  if (destination.is_withheld) {
    return createNotice(
      "bad",
      translate("Alerts are paused"),
      translate("This address may belong to someone who has left. Assign it, or delete it."),
      undelivered,
    );
  }
  if (destination.failure_count) {
    return createNotice(
      "bad",
      translate("Messages are not arriving"),
      ...destination.recipients.map((recipient) => recipient.failing_since && describeFailure(recipient, ranch)),
      undelivered,
      isManager
        ? translate("They are kept and sent again, also to a corrected address.")
        : translate("They are kept and sent again. If the address is wrong, ask the cooperative to correct it."),
    );
  }
  if (destination.is_test_pending) return createNotice("waiting", translate("Sending a test…"));
  if (!destination.last_delivered_at) return createNotice("neutral", translate("Nothing sent yet"));
  return createNotice(
    "good",
    translate("Last message delivered"),
    formatDateTime(destination.last_delivered_at, ranch),
  );
}

function sendTestMessage({ api, refreshData }, destination) {
  const showError = (error) => showErrorDialog(translate("Send a test"), error);
  api.send("POST", ["destinations", destination.id, "test"]).then(refreshData, showError);
}

function promptForHolder(context, { id }) {
  const { api, refreshData } = context;
  const title = translate("Whose address is {id}?", { id });

  async function saveHolder(formData, saveOnce) {
    await saveOnce(api, { method: "PATCH", path: ["destinations", id], body: readPerson(formData) }, title);
    await refreshData();
  }

  confirmAction(
    { title, submitLabel: translate("Save"), variant: "primary", onConfirm: saveHolder },
    createPersonField(context),
  );
}

function promptForSubscription(context, destination) {
  const { api, refreshData } = context;
  const title = translate("Notify {id} when", destination);

  async function saveSubscription(formData, saveOnce) {
    const unlistedTypes = destination.event_types.filter((type) => !EVENT_TYPES[type]);
    const body = {
      language: formData.get("language"),
      event_types: [...formData.getAll("type"), ...unlistedTypes],
      ...readPerson(formData),
    };
    const request = { method: "PATCH", path: ["destinations", destination.id], body };
    await saveOnce(api, request, translate("Save {name}", { name: destination.id }));
    await refreshData();
  }

  const choices = Object.entries(EVENT_TYPES).map(([value, { label }]) =>
    createChoice(
      { type: "checkbox", name: "type", value, checked: destination.event_types.includes(value) },
      label,
    ),
  );
  confirmAction(
    { title, submitLabel: translate("Save"), variant: "primary", onConfirm: saveSubscription },
    createElement("div", {}, choices),
    createLanguageField(destination.language),
    !destination.is_unassigned && createPersonField(context, destination),
  );
}

/** Devices tell two people apart who have one name and role. */
function describePerson(person, people) {
  const label = describeIdentity(person);
  const hasNamesake = people.some((other) => other !== person && describeIdentity(other) === label);
  const describeDevice = (device) => [device.device_name, formatDateTime(device.created_at, {})];
  return joinDetails(label, ...(hasNamesake ? person.devices.flatMap(describeDevice) : []));
}

/** Only an owner has the list of people, and with it this field. */
function createPersonField(context, destination) {
  const people = context.peoplePoller.data;
  if (!people) return null;
  const options = new Map([
    ["", ""],
    ...people.map((person) => [person.id, describePerson(person, people)]),
    [SHARED_VALUE, getSharedLabel(context)],
  ]);
  const selectedValue = destination ? (destination.person_id ?? SHARED_VALUE) : "";
  // An owner's list has neither the staff nor the people who have left.
  if (!options.has(selectedValue)) options.set(selectedValue, destination.person_name);
  const select = createSelect({ name: "person", required: true }, [...options], selectedValue);
  return createField(translate("Belongs to"), select);
}

function readPerson(formData) {
  const value = formData.get("person");
  return value && { person_id: value === SHARED_VALUE ? null : value };
}

function createLanguageField(language) {
  return createField(
    translate("Language"),
    createSelect({ name: "language" }, Object.entries(LANGUAGE_NAMES), language),
  );
}

function createUrlField() {
  return createInputField(translate("Apprise URL or webhook address"), { name: "url", autocomplete: "off" });
}

function readUrl(formData) {
  const url = formData.get("url").trim();
  const emailAddress = url.match(/^(?:mailto:)?([^\s@:/]+@[^\s@/]+)$/i)?.[1];
  if (emailAddress) {
    throw new Error(
      translate(
        "Email needs an account that sends it. Write mailtos://USER:PASSWORD@SERVER?to={emailAddress}",
        { emailAddress },
      ),
    );
  }
  return url;
}

async function saveDestination({ api, refreshData }, id, body, saveOnce) {
  const request = { method: "PUT", path: ["destinations", id], body };
  const saved = await saveOnce(api, request, translate("Save {name}", { name: id }));
  if (saved.webhook_secret) showWebhookSecret(saved);
  await refreshData();
}

function promptForAddress(context, { id }) {
  confirmAction(
    {
      title: translate("New address of {id}", { id }),
      explanation: translate("It gets the alerts that the former address has missed."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: (formData, saveOnce) =>
        saveDestination(context, id, { url: readUrl(formData), replace: true }, saveOnce),
    },
    createUrlField(),
  );
}

function promptForDestination(context) {
  function addDestination(formData, saveOnce) {
    const body = { url: readUrl(formData), language: formData.get("language"), ...readPerson(formData) };
    return saveDestination(context, formData.get("id").trim(), body, saveOnce);
  }

  confirmAction(
    {
      title: translate("Add destination"),
      explanation: context.isCooperative
        ? translate("It receives the releases, escapes and failed gateways of all ranches.")
        : translate("It receives every alert of this ranch."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: addDestination,
    },
    createIdField(translate("Name")),
    createUrlField(),
    createPersonField(context),
    createLanguageField(LANGUAGE),
  );
}

function showWebhookSecret({ id, webhook_secret: value }) {
  showDialog(id, (closeDialog) => [
    createInputField(translate("Signing secret, shown only once"), { readonly: true, value }),
    createButton(translate("Close"), closeDialog),
  ]);
}

function confirmDeletion({ api, refreshData }, { id, undelivered_count: undeliveredCount }) {
  const title = translate("Delete {name}", { name: id });
  const discardRegion = createStack();

  function offerDiscard(count) {
    const label = translate("Discard the waiting alerts");
    const choice = createChoice({ type: "checkbox", name: "discard", required: true }, label);
    setChildren(discardRegion, createWarning(describeUndelivered(count)), choice);
  }

  async function deleteDestination(formData, saveOnce) {
    const request = { method: "DELETE", path: ["destinations", id], query: { confirm_discard: formData.has("discard") } };
    await saveOnce(api, request, title).catch((error) => {
      if (error.code === "undelivered_events") offerDiscard(error.parameters.count);
      throw error;
    });
    await refreshData();
  }

  if (undeliveredCount) offerDiscard(undeliveredCount);
  const explanation = translate("It receives no more notifications.");
  confirmAction({ title, explanation, submitLabel: translate("Delete"), onConfirm: deleteDestination }, discardRegion);
}

/** Every other service has a proper name. */
function getServiceName({ service }) {
  return service === "Signed webhook" ? translate("Signed webhook") : service;
}
