// The cells of the map of grazing, coloured by their number of positions.

import { createEmptyState, createHint, createPlaceholder } from "../../components.js";
import { createElement, createSvgElement } from "../../dom.js";
import { formatDateTime } from "../../format.js";
import { translate } from "../../i18n.js";
import { DENSITY_COLORS } from "../../map/legend.js";

// Cells at a trough have far more positions than any other, so the scale ends below the busiest ones.
const SCALE_QUANTILE = 0.95;

export function showDensity(map, grazingMap) {
  const { items = [], cell_width_deg: width, cell_height_deg: height } = grazingMap ?? {};
  const counts = items.map((item) => item.position_count).sort((left, right) => left - right);
  const maxCount = counts[Math.floor(SCALE_QUANTILE * counts.length)];
  const shapes = items.map(({ longitude, latitude, position_count: count }) => {
    const ring = [[-1, -1], [1, -1], [1, 1], [-1, 1]].map(([x, y]) => [longitude + (x * width) / 2, latitude + (y * height) / 2]);
    const level = Math.ceil(DENSITY_COLORS.length * Math.min(1, count / maxCount)) - 1;
    return { geometry: { type: "Polygon", coordinates: [ring] }, style: `density_${level}` };
  });
  map.showShapes("density", shapes);
}

export function createDensityLegend(ranch, poller) {
  if (!poller.data) return createPlaceholder(poller);
  const { items, cell_size_m: size, kept_since: keptSince, sampled_fraction: sampledFraction } = poller.data;
  const swatches = DENSITY_COLORS.map((fill, x) => createSvgElement("rect", { fill, x, width: 1, height: 1 }));
  const attributes = { viewBox: `0 0 ${swatches.length} 1`, preserveAspectRatio: "none", "aria-hidden": "true" };
  const scale = createElement(
    "div.density-scale",
    {},
    translate("Seldom"),
    createSvgElement("svg", attributes, swatches),
    translate("Often"),
  );
  const hints = [
    items.length > 0 && translate("Each square is {size} m wide.", { size }),
    sampledFraction < 1 && translate("The map uses a sample of the positions."),
    translate("Positions are kept since {time}.", { time: formatDateTime(keptSince, ranch) }),
  ];
  return [
    items.length ? scale : createEmptyState(translate("No position in this period.")),
    createHint(hints.filter(Boolean).join(" ")),
  ];
}
