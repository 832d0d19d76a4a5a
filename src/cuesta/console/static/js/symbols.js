// Icons and animal symbols as SVG paths, shared by the lists, the legend and the map's canvas.
// An animal's shape shows its delivery state and its fill shows containment, so colour is redundant.

import { createSvgElement } from "./dom.js";
import { getDeliveryState } from "./status.js";

const CIRCLE_OUTLINE = "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18";
const ICON_PATHS = {
  good: `${CIRCLE_OUTLINE}M8 12.5l2.7 2.7L16 9.5`,
  waiting: `${CIRCLE_OUTLINE}M12 7v5l3 2`,
  neutral: `${CIRCLE_OUTLINE}M8 12h8`,
  bad: "M12 4 2.5 20h19zM12 10v4M12 17v.1",
  back: "M14 6l-6 6 6 6",
  forward: "M10 6l6 6-6 6",
  up: "M6 14l6-6 6 6",
  down: "M6 10l6 6 6-6",
  remove: "M6 6l12 12M18 6 6 18",
  locate: "M12 6a6 6 0 1 0 0 12 6 6 0 0 0 0-12M12 2v4M12 18v4M2 12h4M18 12h4M12 12v.1",
  more: "M4 7h16M4 12h16M4 17h16",
  switch: "M4 8h15M15 4l4 4-4 4M20 16H5M9 12l-4 4 4 4",
  events: "M6 17v-6a6 6 0 0 1 12 0v6M4 17h16M10 20h4",
  dawn: "M3 18h18M7 18a5 5 0 0 1 10 0M12 6v3M4.5 10l2 2M19.5 10l-2 2",
  forecast: "M4 4v16h16M8 15l4-5 3 3 5-6",
  nodes: "M4 5h16v6H4zM4 13h16v6H4zM8 8v.1M8 16v.1",
  herds: "M4 4v16M20 4v16M4 8h16M4 17h16M4 17 20 8",
  animals: "M9 6a3 3 0 0 1 6 0v2l4 4v8H5v-8l4-4zM12 6.5v.1M9 16h6",
  paddocks: "M4 9l9-5 7 6-3 10-11-2z",
  gateways:
    "M12 11v10M8.5 6.5a5 5 0 0 0 0 7M15.5 6.5a5 5 0 0 1 0 7M5.5 4a9 9 0 0 0 0 12M18.5 4a9 9 0 0 1 0 12",
};

const DISC = "M0-4.5a4.5 4.5 0 1 0 0 9 4.5 4.5 0 0 0 0-9z";
export const ANIMAL_SYMBOLS = {
  confirmed: { color: "#17744a", path: DISC },
  waiting: { color: "#b26100", path: "M0-6 6 0 0 6-6 0z" },
  unassigned: { color: "#5d675f", path: "M-5-2h10v4h-10z" },
  faulty: { color: "#b3261e", path: "M-4-7 0-3 4-7 7-4 3 0 7 4 4 7 0 3-4 7-7 4-3 0-7-4z" },
  escaped: { color: "#b3261e", path: "M0-7 7 6H-7z" },
};

export function styleSymbol({ color, path }, isFilled) {
  return {
    path,
    fill: isFilled ? color : "#fff",
    stroke: isFilled ? "#fff" : color,
    width: isFilled ? 1 : 1.75,
  };
}

export function getAnimalSymbol(collar) {
  if (collar.containment === "escaped") return styleSymbol(ANIMAL_SYMBOLS.escaped, true);
  if (collar.needs_attention) return styleSymbol(ANIMAL_SYMBOLS.faulty, true);
  return styleSymbol(ANIMAL_SYMBOLS[getDeliveryState(collar)], collar.contained);
}

export function createSymbol({ path, fill, stroke, width }) {
  const attributes = { class: "symbol", viewBox: "-8 -8 16 16", "aria-hidden": "true" };
  return createSvgElement(
    "svg",
    attributes,
    createSvgElement("path", { d: path, fill, stroke, "stroke-width": width }),
  );
}

export function createIcon(name) {
  const attributes = { class: "icon", viewBox: "0 0 24 24", "aria-hidden": "true" };
  return createSvgElement("svg", attributes, createSvgElement("path", { d: ICON_PATHS[name] }));
}
