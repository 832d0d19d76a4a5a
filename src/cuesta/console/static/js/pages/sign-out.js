// Signing out ends the tokens on the server before the device forgets them.

import { createButton } from "../components.js";
import { confirmAction } from "../dialogs.js";
import { createElement, setChildren } from "../dom.js";
import { createChoice } from "../forms.js";
import { translate } from "../i18n.js";
import { createClient, getPersistentToken, SIGN_OUT_REQUEST } from "../session.js";
import { createAccessWarning, fetchWarnings } from "../views/people/access-changes.js";

export function createSignOutButton(session) {
  return createButton(translate("Sign out"), () => confirmSignOut(session));
}

function confirmSignOut(session) {
  const title = translate("Sign out");
  const isAdministrator = !session.identity.person_id;
  const tokens = new Set([!isAdministrator && session.token, getPersistentToken()].filter(Boolean));
  const clients = [...tokens].map(createClient);
  const [warningRegion, fallbackRegion] = [createElement("div.stack"), createElement("div")];

  function offerLocalSignOut(error) {
    if (error.status === 401) return; // The server has no such token to end.
    const label = translate("Only remove the token from this device. It stays valid until it is revoked.");
    setChildren(fallbackRegion, createChoice({ type: "checkbox", name: "local" }, label));
    throw error;
  }

  async function signOut(formData) {
    if (!formData.has("local")) {
      const { method, path } = SIGN_OUT_REQUEST;
      await Promise.all(clients.map((client) => client.send(method, path).catch(offerLocalSignOut)));
    }
    await session.signOut();
  }

  Promise.all(clients.map((client) => fetchWarnings(client, SIGN_OUT_REQUEST).catch(() => []))).then((lists) =>
    setChildren(warningRegion, lists.flat().map(createAccessWarning)),
  );
  const explanation = isAdministrator
    ? translate("Every tab on this device signs out. The administrator's token stays valid.")
    : translate(
        "Every tab on this device signs out, and its token stops working everywhere. You keep your role and your notifications. To return, add this device from another one, or ask an owner to.",
      );
  confirmAction({ title, explanation, submitLabel: title, onConfirm: signOut }, warningRegion, fallbackRegion);
}
