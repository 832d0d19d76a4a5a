import { createButton, createLinkButton } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatSentence } from "../format.js";
import { buildHref } from "../router.js";

/** Show the page's title, the account's actions and, while `poller` fails, the reason. */
export function updateTopBar(header, session, poller, { title, subtitle, hasCooperativeLink = false }) {
  document.title = `${title} · Cuesta`;
  const bar = createElement(
    "div.top-bar",
    {},
    createElement("img", { src: "icon.svg", alt: "Cuesta", width: 32, height: 32 }),
    createElement(
      "div.caption",
      {},
      createElement("h1", {}, title),
      createElement("span.detail", {}, subtitle),
    ),
    hasCooperativeLink && createLinkButton("Cooperative", buildHref(), "inverse"),
    createButton("Sign out", session.signOut, "inverse"),
  );
  const staleWarning = poller.data ? " What you see may be out of date." : "";
  const message = poller.error && formatSentence(poller.error.message) + staleWarning;
  patchChildren(header, bar, createElement("div.connection-error", { role: "alert" }, message));
}
