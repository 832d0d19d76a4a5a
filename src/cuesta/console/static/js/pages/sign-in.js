// The pages without a session: signing in, accepting an invitation, and an unreachable server.

import { createRandomId } from "../api.js";
import { createButton, createErrorNotice, createHint } from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { joinDetails } from "../format.js";
import { createChoice, createForm, createInputField, createNameField } from "../forms.js";
import { translate } from "../i18n.js";
import { outbox } from "../outbox.js";
import {
  createClient,
  getPendingInvitation,
  getPersistentToken,
  getToken,
  parseCredential,
  setPendingInvitation,
  storeToken,
} from "../session.js";

const INVITATION_REQUEST_KEY = "cuesta.invitation-request";

function createCardPage(title, ...children) {
  document.title = title;
  const icon = createElement("img", {
    src: import.meta.resolve("../../icon.svg"),
    alt: "",
    width: 48,
    height: 48,
  });
  return { element: createElement("main.sign-in.stack", {}, icon, createElement("h1", {}, title), children) };
}

/** `error` is the reason why the previous token or link was refused, if it was. */
export function createSignInPage(onSignedIn, error) {
  const reason = createElement("div", { role: "alert" }, error && createErrorNotice(error));

  async function signIn(formData) {
    reason.remove();
    const { kind, secret } = parseCredential(formData.get("token").trim());
    if (kind === "invitation") return location.replace(`#invitation=${secret}`);
    await createClient(secret).get(["identity"]);
    storeToken(secret, formData.has("persistent"));
    await onSignedIn();
  }

  const tokenAttributes = { type: "password", name: "token", autocomplete: "current-password" };
  return createCardPage(
    translate("Sign in to Cuesta"),
    reason,
    getToken() && createButton(translate("Keep my current sign-in"), onSignedIn),
    createHint(translate("Open your invitation link, or enter the access token for your ranch.")),
    createForm(
      { submitLabel: translate("Sign in"), onSubmit: signIn },
      createInputField(translate("Access token"), tokenAttributes),
      createChoice({ type: "checkbox", name: "persistent" }, translate("Stay signed in on this device")),
    ),
  );
}

/** Accept an invitation and store its token. `origin` is an element of the page. */
async function exchangeCode(code, query, origin) {
  // The stored key lets this device repeat the request after a lost response, even after a reload.
  const idempotencyKey = localStorage.getItem(INVITATION_REQUEST_KEY) ?? createRandomId();
  localStorage.setItem(INVITATION_REQUEST_KEY, idempotencyKey);
  // The new token replaces the persistent one. It must not make another person's tab sign-in persistent.
  const persistentToken = getPersistentToken();
  const request = {
    path: ["invitation", "accept"],
    query: { ...query, same_name_only: !persistentToken },
    headers: { "Current-Token": persistentToken ?? getToken() ?? "" },
    idempotencyKey,
  };
  if (persistentToken) setPendingInvitation(code);
  const label = translate("Accept invitation");
  const created = await outbox.saveOnce(createClient(code), request, label, origin).catch((error) => {
    if (error.status === 401 || error.refusesEarlierAttempts) setPendingInvitation(null);
    throw error;
  });
  storeToken(created.token, true);
  localStorage.removeItem(INVITATION_REQUEST_KEY);
  return created;
}

/** An invitation works once, so accepting it takes a button: a chat's link preview must not use it up. */
export function createInvitationPage(code, onFinished) {
  const confirmation = createElement("div");

  function offerConfirmation(error) {
    if (error.code === "person_change") {
      const label = translate("Sign in as {name} instead", error.parameters);
      setChildren(confirmation, createChoice({ type: "checkbox", name: "confirm" }, label));
    }
    throw error;
  }

  async function acceptInvitation(formData) {
    const query = { device_name: formData.get("name").trim() };
    const pendingCode = getPendingInvitation();
    if (pendingCode && pendingCode !== code) {
      await exchangeCode(pendingCode, query, confirmation).catch((error) => {
        if (getPendingInvitation()) throw error;
      });
    }
    query.confirm_person_change = formData.has("confirm");
    const created = await exchangeCode(code, query, confirmation).catch(offerConfirmation);
    await onFinished(created.ranch_id);
  }

  const deviceKind = matchMedia("(pointer: coarse)").matches ? translate("Phone") : translate("Computer");
  const system = navigator.userAgent.match(/Android|iPhone|iPad|Windows|Mac/)?.[0];
  return createCardPage(
    translate("You are invited to Cuesta"),
    createHint(
      getPendingInvitation() === code
        ? translate("Your earlier attempt got no answer. Accept again to finish it.")
        : translate("The link works once. Accept it on the device and in the browser that you will use."),
    ),
    getPersistentToken() && createHint(translate("This device stays signed in to its other ranches.")),
    createForm(
      {
        submitLabel: translate("Accept invitation"),
        secondaryButton: getToken() && createButton(translate("Go back"), () => onFinished()),
        onSubmit: acceptInvitation,
      },
      createNameField(translate("Name of this device"), { value: joinDetails(deviceKind, system) }),
      confirmation,
    ),
    outbox.createRegion(),
  );
}

export function createFailurePage(error, onRetry) {
  return createCardPage("Cuesta", createErrorNotice(error), createButton(translate("Try again"), onRetry));
}
