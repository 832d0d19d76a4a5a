// Stateless building blocks. A tone is "good", "waiting", "bad" or "neutral", and has an icon of that name.

import { createElement, createSvgElement } from "./dom.js";
import { formatDuration } from "./format.js";
import { translate } from "./i18n.js";
import { describeError } from "./problems.js";
import { createIcon } from "./symbols.js";

export function createButton(label, onclick, variant = "secondary") {
  return createElement(`button.button.${variant}`, { type: "button", onclick }, label);
}

export function createIconButton(iconName, label, onclick, disabled = false) {
  const attributes = { type: "button", "aria-label": label, title: label, onclick, disabled };
  return createElement("button.icon-button", attributes, createIcon(iconName));
}

export function createBackLink(href, label = translate("Back")) {
  return createElement("a.icon-button.back-link", { href, "aria-label": label }, createIcon("back"));
}

export function createLinkButton(label, href, variant = "secondary") {
  return createElement(`a.button.${variant}`, { href }, label);
}

export function createButtonRow(...buttons) {
  return createElement("div.button-row", {}, buttons);
}

export function createStack(...children) {
  return createElement("div.stack", {}, children);
}

export function createHint(text) {
  return createElement("p.muted", {}, text);
}

export function createParagraph(text) {
  return createElement("p", {}, text);
}

export function createCardHeader(title, detail) {
  return createElement(
    "div.card-header",
    {},
    createElement("h2", {}, title),
    createElement("span.detail", {}, detail),
  );
}

export function createNotFoundView() {
  return { element: createEmptyState(translate("This no longer exists. Someone may have removed it.")) };
}

export function createEmptyState(text) {
  return createElement("p.empty-state", {}, text);
}

export function createViewHeader(title, backHref) {
  return createElement("div.view-header", {}, createBackLink(backHref), createElement("h2", {}, title));
}

export function createSection(title, ...children) {
  return createElement("section.section", {}, createElement("h2.section-title", {}, title), children);
}

export function createCaption(title, details) {
  const lines = details.filter(Boolean).map((detail) => createElement("span.detail", {}, detail));
  return createElement("span.caption", {}, createElement("strong", {}, title), lines);
}

export function createNotice(tone, title, ...details) {
  return createElement(`div.notice.${tone}`, {}, createIcon(tone), createCaption(title, details));
}

export function createWarning(message) {
  return createElement("div.notice.waiting", {}, createIcon("bad"), createElement("span", {}, message));
}

export function createErrorNotice(error) {
  const duration = error.retryAfterS && formatDuration(error.retryAfterS);
  return createNotice(
    "bad",
    describeError(error),
    duration && translate("Try again in {duration}.", { duration }),
  );
}

/** Stand in for the data of a poller that has not loaded any. */
export function createPlaceholder({ error }) {
  return error ? createErrorNotice(error) : createElement("p.empty-state.loading", {}, translate("Loading…"));
}

export function createToneIcon(tone) {
  return createElement(`span.tone-icon.${tone}`, {}, createIcon(tone));
}

export function createRowValue(...children) {
  return createElement("span.detail.row-value", {}, children);
}

export function createList(rows) {
  return createElement(
    "ul.list",
    {},
    rows.map((row) => createElement("li", {}, row)),
  );
}

export function createRow({ href, leading, title, details = [], trailing }) {
  return createElement(
    href ? "a.row" : "div.row",
    { href },
    leading,
    createCaption(title, details),
    trailing,
  );
}

export function createTile({ href, tone, label, value, detail }) {
  return createElement(
    `${href ? "a" : "div"}.tile.${tone}`,
    { href },
    createElement("span.tile-label", {}, label),
    createElement("strong", {}, createIcon(tone), value),
    createElement("span.detail", {}, detail),
  );
}

/** Create a stacked bar. It repeats figures that the text beside it gives, so screen readers skip it. */
export function createBar(amountsByTone) {
  let offset = 0;
  const segments = Object.entries(amountsByTone).map(([tone, width]) => {
    offset += width;
    return createSvgElement("rect", { class: tone, x: offset - width, width, height: 1 });
  });
  const attributes = { viewBox: `0 0 ${offset || 1} 1`, preserveAspectRatio: "none", "aria-hidden": "true" };
  return createSvgElement("svg", { class: "bar", ...attributes }, segments);
}

/** Each entry is [label, value]. An entry without a value is omitted. */
export function createFacts(...entries) {
  const items = entries
    .filter(([, value]) => value)
    .map(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]);
  return createElement("dl.facts", {}, items);
}
