// Selects the page for the session and the route. A page is { element, showRoute?, dispose? }.

import { ApiClient } from "./api.js";
import { createButton, createErrorNotice } from "./components.js";
import { createElement } from "./dom.js";
import { createCooperativePage } from "./pages/cooperative.js";
import { RanchPage } from "./pages/ranch.js";
import { createSignInPage } from "./pages/sign-in.js";
import { buildHref, parseRoute } from "./router.js";
import { clearToken, consumeSignInLink, getToken } from "./session.js";

let session = null;
let page = null;
let pageKey = null;

function showPage(key, createPage) {
  if (key === pageKey) return;
  page?.dispose?.();
  pageKey = key;
  page = createPage();
  document.body.replaceChildren(page.element);
}

function signOut() {
  clearToken();
  session = null;
  showPage("sign-in", () => createSignInPage(handleNavigation));
}

async function openSession(token) {
  const api = new ApiClient(token, signOut);
  const [identity, config] = await Promise.all([
    api.get(["identity"]),
    fetch("config.json").then((response) => response.json()),
  ]);
  return { token, api, identity, config, signOut };
}

function createFailurePage(error) {
  const retryButton = createButton("Try again", handleNavigation);
  return { element: createElement("main.sign-in.stack", {}, createErrorNotice(error), retryButton) };
}

function showRoute() {
  const [section, ranchId, ...route] = parseRoute();
  const ownRanchId = session.identity.ranch_id;
  if (ownRanchId && (section !== "ranches" || ranchId !== ownRanchId)) {
    location.replace(buildHref("ranches", ownRanchId));
  } else if (section === "ranches" && ranchId) {
    showPage(`ranch ${ranchId}`, () => new RanchPage(session, ranchId));
    page.showRoute(route);
  } else {
    showPage("cooperative", () => createCooperativePage(session));
  }
}

async function handleNavigation() {
  consumeSignInLink();
  const token = getToken();
  if (!token) return signOut();
  if (token !== session?.token) {
    try {
      session = await openSession(token);
    } catch (error) {
      if (error.status !== 401) showPage("failure", () => createFailurePage(error));
      return;
    }
    pageKey = null;
  }
  showRoute();
}

addEventListener("hashchange", handleNavigation);
handleNavigation();
