import { ApiClient } from "../api.js";
import { createHint } from "../components.js";
import { createElement } from "../dom.js";
import { createChoice, createField, createForm } from "../forms.js";
import { clearToken, storeToken } from "../session.js";

export function createSignInPage(onSignedIn) {
  async function signIn(formData) {
    const token = formData.get("token").trim();
    if (!/^[!-~]+$/.test(token)) throw new Error("A token has only ASCII letters, digits and punctuation.");
    await new ApiClient(token, clearToken).get(["identity"]);
    storeToken(token, formData.has("persistent"));
    await onSignedIn();
  }

  document.title = "Sign in · Cuesta";
  const attributes = { type: "password", name: "token", required: true, autocomplete: "current-password" };
  const element = createElement(
    "main.sign-in.stack",
    {},
    createElement("img", { src: "icon.svg", alt: "", width: 48, height: 48 }),
    createElement("h1", {}, "Sign in to Cuesta"),
    createHint("Use the access token that your cooperative issued for your ranch."),
    createForm(
      { submitLabel: "Sign in", onSubmit: signIn },
      createField("Access token", createElement("input", attributes)),
      createChoice({ type: "checkbox", name: "persistent" }, "Stay signed in on this device"),
    ),
  );
  return { element };
}
