// The pages without a session: signing in, and an unreachable server.

import { createButton, createErrorNotice, createHint } from "../components.js";
import { createElement } from "../dom.js";
import { createChoice, createForm, createInputField, createLanguageField } from "../forms.js";
import { translate } from "../i18n.js";
import { createClient, getToken, parseCredential, storeToken } from "../session.js";

export function createCardPage(title, ...children) {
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
    createLanguageField(),
  );
}

export function createFailurePage(error, onRetry) {
  return createCardPage("Cuesta", createErrorNotice(error), createButton(translate("Try again"), onRetry));
}
