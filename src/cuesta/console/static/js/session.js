// Storage of the access token: for this tab, or for this device if the user asks for that.

const STORAGE_KEY = "cuesta.token";
const LINK_PREFIX = "#token=";

export function getToken() {
  return sessionStorage.getItem(STORAGE_KEY) ?? localStorage.getItem(STORAGE_KEY);
}

export function storeToken(token, isPersistent) {
  (isPersistent ? localStorage : sessionStorage).setItem(STORAGE_KEY, token);
}

export function clearToken() {
  sessionStorage.removeItem(STORAGE_KEY);
  localStorage.removeItem(STORAGE_KEY);
}

/** Take the token from a sign-in link and remove it from the address bar. A fragment reaches no server. */
export function consumeSignInLink() {
  if (!location.hash.startsWith(LINK_PREFIX)) return;
  storeToken(location.hash.slice(LINK_PREFIX.length), false);
  history.replaceState(null, "", "#/");
}
