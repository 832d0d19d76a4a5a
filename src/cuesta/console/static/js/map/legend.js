// The styles of the map's shapes, and the legend that explains them.

import { createElement, createSvgElement } from "../dom.js";
import { translate } from "../i18n.js";
import { STATUS_LABELS } from "../status.js";
import { ANIMAL_SYMBOLS, createSymbol, styleSymbol } from "../symbols.js";

const { synced, pending, stored, unassigned, faulty, escaped } = ANIMAL_SYMBOLS;

export const SHAPE_STYLES = {
  paddock: { color: "#8b9484", weight: 1.25, fillColor: "#fff", fillOpacity: 0.25 },
  hazard: { color: faulty.color, weight: 2, opacity: 0.6, fillOpacity: 0.15 },
  water_point: { color: "#0b7fab", weight: 2, fillOpacity: 0.4, radius: 7 },
  confirmed: { color: synced.color, weight: 2.5, fillOpacity: 0.1 },
  unconfirmed: { color: pending.color, weight: 2.5, dashArray: "7 6", fillOpacity: 0.08 },
  scheduled: { color: stored.color, weight: 2.5, dashArray: "1 6", fillOpacity: 0.05 },
  draft: { color: "#6a35c2", weight: 3, opacity: 1, fillOpacity: 0.1 },
  exclusion: { color: faulty.color, weight: 3, opacity: 1, fillOpacity: 0.2 },
  reference: { color: "#1b241e", weight: 1.5, dashArray: "4 4", fill: false },
  highlight: { color: "#1b241e", weight: 2.5, fill: false, radius: 14 },
  problem: { color: faulty.color, weight: 3, fillOpacity: 0.25, radius: 18, className: "problem-marker" },
  device: { color: "#fff", weight: 3, fillColor: "#2f6fde", fillOpacity: 1, radius: 8 },
};

const SYMBOL_ENTRIES = [
  [styleSymbol(synced, true), STATUS_LABELS.synced],
  [styleSymbol(pending, true), STATUS_LABELS.pending],
  [styleSymbol(stored, true), STATUS_LABELS.stored],
  [styleSymbol(unassigned, false), STATUS_LABELS.unassigned],
  [styleSymbol(synced, false), translate("Hollow: not inside")],
  [styleSymbol(faulty, true), translate("Collar needs a visit")],
  [styleSymbol(escaped, true), translate("Escaped")],
];
const LINE_LABELS = {
  confirmed: translate("Fence confirmed"),
  unconfirmed: translate("Fence on its way"),
  scheduled: translate("Fence scheduled"),
};

function createLineSample({ color, weight, dashArray = "none" }) {
  const line = createSvgElement("path", {
    d: "M1 10h19",
    stroke: color,
    "stroke-width": weight,
    "stroke-dasharray": dashArray,
    "stroke-linecap": "round",
  });
  return createSvgElement("svg", { class: "symbol", viewBox: "0 0 20 20", "aria-hidden": "true" }, line);
}

export function createLegend() {
  const items = [
    ...SYMBOL_ENTRIES.map(([symbol, label]) => [createSymbol(symbol), label]),
    ...Object.entries(LINE_LABELS).map(([style, label]) => [createLineSample(SHAPE_STYLES[style]), label]),
  ];
  return createElement(
    "details.legend",
    { open: matchMedia("(width >= 75rem)").matches },
    createElement("summary", {}, "Legend"),
    createElement(
      "ul",
      {},
      items.map((item) => createElement("li", {}, item)),
    ),
  );
}
