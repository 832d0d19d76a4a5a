// Selects the page for the session and the route.
// A page is { element, showRoute?, hasUnsavedChanges?, dispose? }.

import { ApiClient } from "./api.js";
import { closeDialogs, confirmAction } from "./dialogs.js";
import { translate } from "./i18n.js";
import { outbox } from "./outbox.js";
import { createCooperativePage } from "./pages/cooperative.js";
import { createInvitationPage } from "./pages/invitation.js";
import { createRanchPage } from "./pages/ranch.js";
import { createFailurePage, createSignInPage } from "./pages/sign-in.js";
import { takePrefetchedResponse } from "./prefetch.js";
import { selectIdentity } from "./roles.js";
import { buildHref, parseRoute } from "./router.js";
import * as tokens from "./session.js";

const LAST_RANCH_KEY = "cuesta.ranch";

let session = null;
let page = null;
let pageKey = null;

/** Show a new page, unless one with the same `key` is shown. A null `key` equals no other. */
function showPage(key, createPage) {
  if (key !== null && key === pageKey) return;
  page?.dispose?.();
  pageKey = key;
  page = createPage();
  document.body.replaceChildren(page.element);
}

function showSignedOutPage(createPage) {
  session = null;
  outbox.clear();
  showPage(null, createPage);
}

function signOut() {
  tokens.removeAllTokens();
  return showLocation();
}

async function openSession(token) {
  function onUnauthorized(error) {
    if (tokens.getToken() !== token) return synchronizeSession();
    // The operator can reinstate a suspended token, and this device has its only copy.
    if (error.code === "token_suspended") return showSignedOutPage(() => createFailurePage(error, showLocation));
    const code = token === tokens.getPersistentToken() && tokens.getPendingInvitation();
    if (code) return location.replace(`#invitation=${code}`);
    // A database that has yet to be restored does not know the token.
    if (!error.parameters.is_unknown) tokens.removeToken(token);
    showSignedOutPage(() => createSignInPage(showLocation, error));
  }
  const getToken = () => (tokens.getToken() === token ? token : "");
  const api = new ApiClient({ getToken, onUnauthorized, onForbidden: synchronizeIdentity });
  const identity = (await takePrefetchedResponse("identity")) ?? (await api.get(["identity"]));
  return { token, api, identity, signOut };
}

/** Follow a sign-in or a sign-out in another tab. */
function synchronizeSession() {
  if (session && session.token !== tokens.getToken()) showLocation();
}

/** Follow a change of role, or the end of the access to one of several ranches. */
async function synchronizeIdentity() {
  const checkedSession = session;
  const identity = await session?.api.get(["identity"]).catch(() => null);
  if (!identity || session !== checkedSession) return;
  if (JSON.stringify(identity) === JSON.stringify(session.identity)) return;
  session = { ...session, identity };
  pageKey = null;
  showRoute(parseRoute());
}

/** A link replaces the stored token only after the server has accepted it. */
async function followSignInLink({ kind, secret }) {
  if (kind === "invitation") return showSignedOutPage(() => createInvitationPage(secret, leaveSignInLink));
  try {
    await tokens.createClient(secret).get(["identity"]);
  } catch (error) {
    if (error.status !== 401) return showSignedOutPage(() => createFailurePage(error, showLocation));
    tokens.removeSignInLink();
    return showSignedOutPage(() => createSignInPage(showLocation, error));
  }
  tokens.storeToken(secret, false);
  return leaveSignInLink();
}

function leaveSignInLink(ranchId) {
  tokens.removeSignInLink(ranchId ? buildHref("ranches", ranchId) : buildHref());
  return showLocation();
}

async function showLocation() {
  const link = tokens.parseSignInLink();
  if (link) return followSignInLink(link);
  const token = tokens.getToken();
  if (!token) return showSignedOutPage(() => createSignInPage(showLocation));
  if (token !== session?.token) {
    try {
      session = await openSession(token);
    } catch (error) {
      if (error.status !== 401) showSignedOutPage(() => createFailurePage(error, showLocation));
      return;
    }
    pageKey = null;
  }
  showRoute(parseRoute());
}

function showRoute(route) {
  const [section, ranchId, ...ranchRoute] = route;
  const isRanchRoute = section === "ranches" && ranchId;
  const identity = selectIdentity(session.identity, isRanchRoute && ranchId);
  if (!identity) {
    const home = selectIdentity(session.identity, localStorage.getItem(LAST_RANCH_KEY)) ?? session.identity;
    location.replace(buildHref("ranches", home.ranch_id));
  } else if (isRanchRoute) {
    localStorage.setItem(LAST_RANCH_KEY, ranchId);
    showPage(`ranch ${ranchId}`, () => createRanchPage({ ...session, identity }, ranchId));
    page.showRoute(ranchRoute);
  } else {
    showPage("cooperative", () => createCooperativePage({ ...session, identity }));
    page.showRoute(route);
  }
}

function handleHashChange({ oldURL, newURL }) {
  closeDialogs();
  function leaveView() {
    outbox.hasUnknownOutcome = false;
    return showLocation();
  }
  if (!page?.hasUnsavedChanges?.()) return leaveView();
  // A hash change cannot be cancelled, so the old address is restored until the user has decided.
  history.pushState(null, "", oldURL);
  const texts =
    outbox.hasPendingRequests || outbox.hasUnknownOutcome
      ? {
          title: translate("Leave this page?"),
          explanation: translate(
            "A change that you sent may have been saved, or may still be. Leaving does not undo it: check the result.",
          ),
          submitLabel: translate("Leave"),
        }
      : {
          title: translate("Discard your changes?"),
          explanation: translate("What you drew or changed on this page has not been saved."),
          submitLabel: translate("Discard"),
        };
  function onConfirm() {
    history.replaceState(null, "", newURL);
    return leaveView();
  }
  confirmAction({ ...texts, cancelLabel: translate("Keep editing"), onConfirm });
}

addEventListener("hashchange", handleHashChange);
addEventListener("storage", synchronizeSession);
addEventListener("beforeunload", (event) => {
  if (outbox.hasPendingRequests || page?.hasUnsavedChanges?.()) event.preventDefault();
});
showLocation();
