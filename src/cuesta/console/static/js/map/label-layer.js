// The labels of a map's shapes. Only those that are in view and overlap no more important one are shown.
// Leaflet parses strings as HTML, so labels are passed to it as elements.

import { coalesceCalls, createElement } from "../dom.js";

// In order of importance. A polygon's label is at `anchor` of its bounds, moved down by `offsetPx`.
const GROUPS = {
  overlay: { anchor: "centre", offsetPx: -22, pane: "markerPane" },
  gateway: { pane: "markerPane" },
  fence: { anchor: "north", offsetPx: 0, pane: "markerPane" },
  feature: { anchor: "centre", offsetPx: 0, pane: "features" },
};
// Estimates, because measuring an element forces a layout.
const CHARACTER_WIDTH_PX = 7.5;
const PADDING_PX = 14;
const HEIGHT_PX = 21;
// Labels must leave most of the map visible.
const MAP_AREA_PER_LABEL_PX2 = 9_000;

export class LabelLayer {
  #leaflet;
  #layer;
  #labelsByGroup = new Map(Object.keys(GROUPS).map((groupName) => [groupName, []]));
  #scheduleDraw = coalesceCalls(() => this.#draw());

  constructor(leaflet) {
    this.#leaflet = leaflet;
    this.#layer = L.layerGroup().addTo(leaflet);
    leaflet.createPane("features");
    leaflet.on("moveend", () => this.#scheduleDraw());
  }

  /** Each label is { text, latLngs }, with the corners of its shape. The most important is first. */
  setLabels(groupName, labels) {
    this.#labelsByGroup.set(
      groupName,
      labels.map((label) => positionLabel(groupName, label)),
    );
    this.#scheduleDraw();
  }

  #draw() {
    const size = this.#leaflet.getSize();
    const viewport = L.bounds([0, 0], size);
    const occupiedBounds = [];
    this.#layer.clearLayers();
    for (const { text, groupName, latLng, offsetPx, pane } of [...this.#labelsByGroup.values()].flat()) {
      if (groupName !== "overlay" && occupiedBounds.length * MAP_AREA_PER_LABEL_PX2 > size.x * size.y) break;
      const centre = this.#leaflet.latLngToContainerPoint(latLng).add([0, offsetPx]);
      const halfSize = L.point(CHARACTER_WIDTH_PX * text.length + PADDING_PX, HEIGHT_PX).divideBy(2);
      const bounds = L.bounds(centre.subtract(halfSize), centre.add(halfSize));
      if (!viewport.contains(centre) || occupiedBounds.some((other) => other.overlaps(bounds))) continue;
      occupiedBounds.push(bounds);
      const html = createElement("span", {}, text);
      const icon = L.divIcon({
        html,
        className: `map-label ${groupName}-label`,
        iconSize: null,
        iconAnchor: [0, -offsetPx],
      });
      this.#layer.addLayer(L.marker(latLng, { icon, pane, interactive: false, keyboard: false }));
    }
  }
}

function positionLabel(groupName, { text, latLngs }) {
  const { anchor, offsetPx, pane } = GROUPS[groupName];
  const isPolygon = Array.isArray(latLngs[0]);
  if (!isPolygon) return { text, groupName, pane, latLng: latLngs[0] ?? latLngs, offsetPx: -HEIGHT_PX };
  const bounds = L.latLngBounds(latLngs[0]);
  const { lat, lng } = bounds.getCenter();
  return { text, groupName, pane, offsetPx, latLng: [anchor === "north" ? bounds.getNorth() : lat, lng] };
}
