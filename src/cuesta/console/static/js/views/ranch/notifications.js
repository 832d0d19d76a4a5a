// Where the ranch's notifications go. The administrator adds destinations, and a farmer selects their events.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createEmptyState,
  createHint,
  createNotice,
  createPlaceholder,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction, showDialog, showErrorDialog } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { createChoice, createField, createIdField, createInputField, createSelect } from "../../forms.js";
import { LANGUAGE, translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";

const LANGUAGE_NAMES = { en: "English", es: "Español" };
const EVENT_LABELS = {
  animal_outside: translate("An animal escapes"),
  animal_not_entered: translate("An animal has not entered its fence"),
  collar_overdue: translate("A move is late"),
  move_at_risk: translate("A move will not be stored in time"),
  hazard_conflict: translate("A fence touches a new hazard"),
  animal_straggling: translate("An animal stays behind its herd"),
  herd_ready: translate("A herd is ready"),
  collar_silent: translate("A collar goes silent"),
  battery_low: translate("A battery is low"),
  gateway_silent: translate("A gateway goes down"),
  gateway_recovered: translate("A gateway works again"),
};

export function createNotificationsView(context) {
  const poller = context.startPoller(() => context.api.listAll(["destinations"]));
  const isAdministrator = hasRole(context.session.identity, "administrator");
  const content = createStack();

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const cards = poller.data.map((destination) =>
      createDestinationCard(context, destination, isAdministrator),
    );
    patchChildren(content, cards.length ? cards : createEmptyState(translate("Nobody is notified yet.")));
  }

  const element = createStack(
    createViewHeader(translate("Notifications"), context.buildLink("more")),
    content,
    isAdministrator
      ? createButton(translate("Add destination"), () => promptForDestination(context), "primary")
      : createHint(translate("To add an email address, a phone or a chat, ask the cooperative.")),
  );
  return { element, update };
}

function createDestinationCard(context, destination, isAdministrator) {
  const labels = destination.event_types.map((type) => EVENT_LABELS[type]);
  return createElement(
    "article.card",
    {},
    createCardHeader(destination.id, joinDetails(destination.service, LANGUAGE_NAMES[destination.language])),
    createDeliveryNotice(destination, context.store.state.ranch),
    createHint(joinDetails(...labels) || translate("No events are selected.")),
    context.canEdit &&
      createButtonRow(
        createButton(translate("Choose events"), () => promptForSubscription(context, destination)),
        createButton(translate("Send a test"), () => sendTestMessage(context, destination)),
        isAdministrator && createButton(translate("Delete"), () => confirmDeletion(context, destination)),
      ),
  );
}

function createDeliveryNotice(destination, ranch) {
  if (destination.is_suspended) {
    return createNotice(
      "bad",
      translate("Suspended after a restore"),
      translate("Messages are kept until the administrator reinstates it."),
    );
  }
  if (destination.failure_count) {
    return createNotice(
      "bad",
      translate("Messages are not arriving"),
      translate("They are kept and sent again."),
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

function promptForSubscription({ api, refreshData }, destination) {
  const title = translate("Notify {id} when", destination);

  async function saveSubscription(formData, saveOnce) {
    const unlistedTypes = destination.event_types.filter((type) => !EVENT_LABELS[type]);
    const body = {
      language: formData.get("language"),
      event_types: [...formData.getAll("type"), ...unlistedTypes],
    };
    const request = { method: "PATCH", path: ["destinations", destination.id], body };
    await saveOnce(api, request, translate("Save {name}", { name: destination.id }));
    await refreshData();
  }

  const choices = Object.entries(EVENT_LABELS).map(([value, label]) =>
    createChoice(
      { type: "checkbox", name: "type", value, checked: destination.event_types.includes(value) },
      label,
    ),
  );
  confirmAction(
    { title, submitLabel: translate("Save"), variant: "primary", onConfirm: saveSubscription },
    createElement("div", {}, choices),
    createLanguageField(destination.language),
  );
}

function createLanguageField(language) {
  return createField(
    translate("Language"),
    createSelect({ name: "language" }, Object.entries(LANGUAGE_NAMES), language),
  );
}

function promptForDestination({ api, refreshData }) {
  const title = translate("Add destination");

  async function saveDestination(formData, saveOnce) {
    const body = { url: formData.get("url").trim(), language: formData.get("language") };
    const saved = await saveOnce(
      api,
      { method: "PUT", path: ["destinations", formData.get("id").trim()], body },
      title,
    );
    if (saved.webhook_secret) showWebhookSecret(saved);
    await refreshData();
  }

  confirmAction(
    {
      title,
      explanation: translate("It receives every alert of this ranch."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: saveDestination,
    },
    createIdField(translate("Name")),
    createInputField(translate("Apprise URL or webhook address"), { name: "url", autocomplete: "off" }),
    createLanguageField(LANGUAGE),
  );
}

function showWebhookSecret({ id, webhook_secret: value }) {
  showDialog(id, (closeDialog) => [
    createInputField(translate("Signing secret, shown only once"), { readonly: true, value }),
    createButton(translate("Close"), closeDialog),
  ]);
}

function confirmDeletion({ api, refreshData }, { id }) {
  const title = translate("Delete {name}", { name: id });
  confirmAction({
    title,
    explanation: translate("It receives no more notifications."),
    submitLabel: translate("Delete"),
    onConfirm: async (_, saveOnce) => {
      await saveOnce(api, { method: "DELETE", path: ["destinations", id] }, title);
      await refreshData();
    },
  });
}
