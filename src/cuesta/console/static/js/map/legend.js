// The styles of the map's shapes, and the legend that explains them.

import { createElement, createSvgElement } from "../dom.js";
import { translate } from "../i18n.js";
import { DELIVERY_LABELS } from "../status.js";
import { ANIMAL_SYMBOLS, createSymbol, styleSymbol } from "../symbols.js";

const { confirmed, waiting, unassigned, faulty, escaped } = ANIMAL_SYMBOLS;

const GATEWAY_STYLE = { color: "#1b241e", weight: 2, fillOpacity: 1, radius: 7 };
const HERD_STYLE = { color: "#fff", weight: 2, fillOpacity: 0.9, radius: 11, className: "herd-marker" };

export const DENSITY_COLORS = ["#fee391", "#fec44f", "#fe9929", "#d95f0e", "#993404"];

export const SHAPE_STYLES = {
  paddock: { color: "#8b9484", weight: 1.25, fillColor: "#fff", fillOpacity: 0.25 },
  target: { stroke: false, fillOpacity: 0 },
  hazard: { color: faulty.color, weight: 2, opacity: 0.6, fillOpacity: 0.15 },
  boundary: { color: "#7a4a1e", weight: 2.5, dashArray: "12 5 2 5", fill: false, className: "ranch-boundary" },
  water_point: { color: "#0b7fab", weight: 2, fillOpacity: 0.4, radius: 7 },
  confirmed: { color: confirmed.color, weight: 2.5, fillOpacity: 0.1 },
  unconfirmed: { color: waiting.color, weight: 2.5, dashArray: "7 6", fillOpacity: 0.08 },
  scheduled: { color: "#2459b3", weight: 2.5, dashArray: "1 6", fillOpacity: 0.05 },
  handover: {
    color: confirmed.color,
    weight: 1.5,
    dashArray: "10 4 1 4",
    className: "previous-fence",
    fillOpacity: 0.05,
  },
  draft: { color: "#6a35c2", weight: 3, opacity: 1, fillOpacity: 0.1 },
  exclusion: { color: faulty.color, weight: 3, opacity: 1, fillOpacity: 0.2 },
  reference: { color: "#1b241e", weight: 1.5, dashArray: "4 4", fill: false },
  highlight: { color: "#1b241e", weight: 2.5, fill: false, radius: 14 },
  problem: { color: faulty.color, weight: 3, fillOpacity: 0.25, radius: 18, className: "problem-marker" },
  gateway_good: { ...GATEWAY_STYLE, fillColor: confirmed.color },
  gateway_waiting: { ...GATEWAY_STYLE, fillColor: waiting.color },
  gateway_bad: { ...GATEWAY_STYLE, fillColor: faulty.color },
  track: { color: "#6a35c2", weight: 2.5, opacity: 0.9, className: "track-line" },
  track_point: { color: "#6a35c2", weight: 1, fillOpacity: 1, radius: 3.5 },
  track_fence: { color: confirmed.color, weight: 2.5, fillOpacity: 0.1, className: "track-fence" },
  ...Object.fromEntries(
    DENSITY_COLORS.map((fillColor, level) => [
      `density_${level}`,
      { stroke: false, fillColor, fillOpacity: 0.75, className: "density-cell" },
    ]),
  ),
  herd_good: { ...HERD_STYLE, fillColor: confirmed.color },
  herd_waiting: { ...HERD_STYLE, fillColor: waiting.color },
  herd_bad: { ...HERD_STYLE, fillColor: faulty.color },
  herd_neutral: { ...HERD_STYLE, fillColor: "#8b9484" },
  herd_unlocated: { ...HERD_STYLE, color: "#1b241e", dashArray: "3 4", fillOpacity: 0 },
  fenced_collar: { color: "#fff", weight: 1, fillColor: faulty.color, fillOpacity: 1, radius: 3.5 },
  device: { color: "#fff", weight: 3, fillColor: "#2f6fde", fillOpacity: 1, radius: 8 },
};

const SYMBOL_ENTRIES = [
  [styleSymbol(confirmed, true), DELIVERY_LABELS.confirmed],
  [styleSymbol(waiting, true), DELIVERY_LABELS.waiting],
  [styleSymbol(unassigned, false), DELIVERY_LABELS.unassigned],
  [styleSymbol(confirmed, false), translate("Hollow: not inside")],
  [styleSymbol(faulty, true), translate("Collar needs a visit")],
  [styleSymbol(escaped, true), translate("Escaped")],
];
const LINE_LABELS = {
  confirmed: translate("Fence confirmed"),
  unconfirmed: translate("Fence on its way"),
  scheduled: translate("Fence scheduled"),
  handover: translate("Previous fence, still open"),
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
    createElement("summary", {}, translate("Legend")),
    createElement(
      "ul",
      {},
      items.map((item) => createElement("li", {}, item)),
    ),
  );
}
