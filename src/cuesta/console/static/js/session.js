// Storage of the access token: for this tab, or for this device if the user asks for that.
//
// Signing out changes the device's generation, and a token of another generation is invalid. That also
// signs out a tab that was frozen or discarded at the time, and so received no event. Only that tab
// knows its token, so it ends the token on the server when it next runs.

import { ApiClient, createRandomId } from "./api.js";

const TOKEN_KEY = "cuesta.token";
const GENERATION_KEY = "cuesta.generation";
const PENDING_INVITATION_KEY = "cuesta.pending-invitation";
const ENDING_TOKEN_KEY = "cuesta.ending-token";
const INVITATION_PREFIX = "invitation_";

export const SIGN_OUT_REQUEST = { method: "POST", path: ["identity", "sign-out"] };
const SIGN_OUT_RETRY_MS = 10_000;

const getGeneration = (storage) => storage.getItem(GENERATION_KEY) ?? "";

export function getToken() {
  const tabToken = sessionStorage.getItem(TOKEN_KEY);
  if (tabToken && getGeneration(sessionStorage) !== getGeneration(localStorage)) {
    sessionStorage.removeItem(TOKEN_KEY);
    sessionStorage.setItem(ENDING_TOKEN_KEY, tabToken);
    finishSignOut();
  }
  return sessionStorage.getItem(TOKEN_KEY) ?? localStorage.getItem(TOKEN_KEY);
}

async function finishSignOut() {
  const token = sessionStorage.getItem(ENDING_TOKEN_KEY);
  if (!token) return;
  try {
    await createClient(token).send(SIGN_OUT_REQUEST.method, SIGN_OUT_REQUEST.path);
  } catch (error) {
    if (error.status !== 401) return setTimeout(finishSignOut, SIGN_OUT_RETRY_MS);
  }
  sessionStorage.removeItem(ENDING_TOKEN_KEY);
}

export const getPersistentToken = () => localStorage.getItem(TOKEN_KEY);

/** An unanswered acceptance can have ended the stored token, and only its repetition returns the new one. */
export const getPendingInvitation = () => localStorage.getItem(PENDING_INVITATION_KEY);

export function setPendingInvitation(code) {
  if (code) localStorage.setItem(PENDING_INVITATION_KEY, code);
  else localStorage.removeItem(PENDING_INVITATION_KEY);
}

export function storeToken(token, isPersistent) {
  if (isPersistent) setPendingInvitation(null);
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.setItem(GENERATION_KEY, getGeneration(localStorage));
  (isPersistent ? localStorage : sessionStorage).setItem(TOKEN_KEY, token);
}

/** Remove `token` wherever it is stored, and keep any other token. */
export function removeToken(token) {
  for (const storage of [sessionStorage, localStorage]) {
    if (storage.getItem(TOKEN_KEY) === token) storage.removeItem(TOKEN_KEY);
  }
}

export function removeAllTokens() {
  setPendingInvitation(null);
  localStorage.setItem(GENERATION_KEY, createRandomId());
  for (const storage of [sessionStorage, localStorage]) storage.removeItem(TOKEN_KEY);
}

/** Return a client for a secret that is not stored. Escaping keeps a mistyped one valid in a header. */
export function createClient(secret) {
  return new ApiClient({ getToken: () => secret.replace(/[^!-~]/gu, encodeURIComponent) });
}

/** Return { kind, secret } if the address is a sign-in link or an invitation. A fragment reaches no server. */
export function parseSignInLink(text = location.hash) {
  return text.match(/#(?<kind>token|invitation)=(?<secret>\S*)/)?.groups;
}

/** Return { kind, secret } for a pasted token or invitation code, or for a text with a link to either. */
export function parseCredential(text) {
  const kind = text.startsWith(INVITATION_PREFIX) ? "invitation" : "token";
  return parseSignInLink(text) ?? { kind, secret: text };
}

export function removeSignInLink(href = "#/") {
  history.replaceState(null, "", href);
}

finishSignOut();
