// Accepting an invitation. It works once, so that takes a button: a chat's link preview must not use it up.

import { createRandomId } from "../api.js";
import { createButton, createErrorNotice, createFacts, createHint, createPlaceholder } from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { formatDateTime, joinDetails } from "../format.js";
import { createForm, createNameField, createRadioGroup } from "../forms.js";
import { translate } from "../i18n.js";
import { outbox } from "../outbox.js";
import { ROLE_LABELS } from "../roles.js";
import {
  createClient,
  getPendingInvitation,
  getPersistentToken,
  getToken,
  setPendingInvitation,
  storeToken,
} from "../session.js";
import { createCardPage } from "./sign-in.js";

const INVITATION_REQUEST_KEY = "cuesta.invitation-request";

// The new token replaces the persistent one, so a tab's own token counts only if there is none.
const getHeaders = () => ({ "Current-Token": getPersistentToken() ?? getToken() ?? "" });

export function createInvitationPage(code, onFinished) {
  const content = createElement("div.stack");
  const createBackButton = () => getToken() && createButton(translate("Go back"), () => onFinished());

  async function showInvitation() {
    setChildren(content, createPlaceholder({}));
    try {
      const details = await createClient(code).send("GET", ["invitation"], undefined, { headers: getHeaders() });
      setChildren(content, describeInvitation(details), createAcceptanceForm(details));
    } catch (error) {
      if (error.code === "invitation_used" && localStorage.getItem(INVITATION_REQUEST_KEY)) {
        const hint = createHint(translate("Your earlier attempt got no answer. Accept again to finish it."));
        return setChildren(content, hint, createAcceptanceForm({}));
      }
      if (error.status === 401 && getPendingInvitation() === code) setPendingInvitation(null);
      setChildren(
        content,
        createElement("div", { role: "alert" }, createErrorNotice(error)),
        error.status !== 401 && createButton(translate("Try again"), showInvitation),
        createButton(translate("Go back"), () => onFinished()),
      );
    }
  }

  function createAcceptanceForm(details) {
    async function acceptInvitation(formData) {
      const query = { device_name: formData.get("name").trim() };
      const pendingCode = getPendingInvitation();
      if (pendingCode && pendingCode !== code && (await finishAcceptance(pendingCode, query, content))) {
        return showInvitation(); // The device is signed in again, so the question has changed.
      }
      if (formData.has("invitee")) query[formData.get("invitee")] = true;
      await onFinished((await exchangeCode(code, query, content)).ranch_id);
    }

    const deviceKind = matchMedia("(pointer: coarse)").matches ? translate("Phone") : translate("Computer");
    const system = navigator.userAgent.match(/Android|iPhone|iPad|Windows|Mac/)?.[0];
    return createForm(
      { submitLabel: translate("Accept invitation"), secondaryButton: createBackButton(), onSubmit: acceptInvitation },
      details.current_name && !details.is_same_person && createInviteeField(details),
      createNameField(translate("Name of this device"), { value: joinDetails(deviceKind, system) }),
    );
  }

  showInvitation();
  return createCardPage(translate("You are invited to Cuesta"), content, outbox.createRegion());
}

function describeInvitation({ name, roles }) {
  const describeRole = ({ role, expires_at: expiresAt }) =>
    joinDetails(
      ROLE_LABELS[role],
      expiresAt && translate("Access until {time}", { time: formatDateTime(expiresAt, {}) }),
    );
  return [
    createFacts(
      [translate("Name"), name],
      ...roles.map((role) => [role.ranch_name ?? translate("Staff"), describeRole(role)]),
    ),
    createHint(translate("The link works once. Accept it on the device and in the browser that you will use.")),
  ];
}

/** No answer is selected at first, also if the names are equal: two people can have one name. */
function createInviteeField(details) {
  const legend = translate("This device is signed in as {current_name}. Whom is this link for?", details);
  const options = {
    confirm_same_person: [
      translate("For me, {current_name}", details),
      translate("This device keeps its other ranches."),
    ],
    confirm_person_change: [
      translate("For another person, {name}", details),
      translate("{current_name} is signed out here. To avoid that, go back and send them the link.", details),
    ],
  };
  return createRadioGroup(legend, "invitee", options);
}

/** Repeat an unanswered acceptance if it has arrived, and return whether it had. */
async function finishAcceptance(code, query, origin) {
  const error = await createClient(code)
    .get(["invitation"])
    .then(() => null, (refusal) => refusal);
  if (error && error.status !== 401) throw error;
  if (error?.code === "invitation_used") return exchangeCode(code, query, origin);
  setPendingInvitation(null);
  return false;
}

/** Accept an invitation and store its token. `origin` is an element of the page. */
async function exchangeCode(code, query, origin) {
  // The stored key lets this device repeat the request after a lost response, even after a reload.
  const idempotencyKey = localStorage.getItem(INVITATION_REQUEST_KEY) ?? createRandomId();
  localStorage.setItem(INVITATION_REQUEST_KEY, idempotencyKey);
  const request = { path: ["invitation", "accept"], query, headers: getHeaders(), idempotencyKey };
  if (getPersistentToken()) setPendingInvitation(code);
  const label = translate("Accept invitation");
  const created = await outbox.saveOnce(createClient(code), request, label, origin).catch((error) => {
    if (error.status === 401 || error.refusesEarlierAttempts) setPendingInvitation(null);
    throw error;
  });
  storeToken(created.token, true);
  localStorage.removeItem(INVITATION_REQUEST_KEY);
  return created;
}
