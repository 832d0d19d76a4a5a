// The labels of a map's shapes. Only those that are in view and overlap no more important one are shown.
// A label gives way to animals where it can, and is otherwise drawn beneath them.
// Leaflet parses strings as HTML, so labels are passed to it as elements.

import { coalesceCalls, createElement } from "../dom.js";

// The groups are in order of importance. A polygon's label is at `anchor` of its bounds, moved down by `offsetPx`.
const GROUPS = {
  overlay: { anchor: "centre", offsetPx: -22 },
  gateway: {},
  fence: { anchor: "north", offsetPx: -16 },
  feature: { anchor: "centre", offsetPx: 0 },
};
// Estimates, because measuring an element forces a layout.
const CHARACTER_WIDTH_PX = 7.5;
const PADDING_PX = 14;
const HEIGHT_PX = 21;
// Labels must leave most of the map visible.
const MAP_AREA_PER_LABEL_PX2 = 9_000;
// The vertical shifts that a label tries, in order.
const SHIFTS_PX = [0, -HEIGHT_PX, HEIGHT_PX, -2 * HEIGHT_PX, 2 * HEIGHT_PX];
const ANIMAL_RADIUS_PX = 6;
const EAR_TAG_WIDTH_PX = 50; // An animal's own label is to its right.

export class LabelLayer {
  #leaflet;
  #layer;
  #labelsByGroup = new Map(Object.keys(GROUPS).map((groupName) => [groupName, []]));
  #animalLatLngs = [];
  #scheduleDraw = coalesceCalls(() => this.#draw());

  constructor(leaflet) {
    this.#leaflet = leaflet;
    this.#layer = L.layerGroup().addTo(leaflet);
    leaflet.createPane("labels");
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

  setAnimalPositions(latLngs) {
    this.#animalLatLngs = latLngs;
    this.#scheduleDraw();
  }

  #draw() {
    const size = this.#leaflet.getSize();
    const viewport = L.bounds([0, 0], size);
    const occupiedBounds = [];
    const animalPoints = this.#animalLatLngs
      .map((latLng) => this.#leaflet.latLngToContainerPoint(latLng))
      .filter((point) => viewport.contains(point));
    this.#layer.clearLayers();
    for (const { text, groupName, latLng, offsetPx } of [...this.#labelsByGroup.values()].flat()) {
      if (groupName !== "overlay" && occupiedBounds.length * MAP_AREA_PER_LABEL_PX2 > size.x * size.y) break;
      const centre = this.#leaflet.latLngToContainerPoint(latLng).add([0, offsetPx]);
      if (!viewport.contains(centre)) continue;
      const halfSize = L.point(CHARACTER_WIDTH_PX * text.length + PADDING_PX, HEIGHT_PX).divideBy(2);
      const shiftPx = findClearShift(centre, halfSize, animalPoints, viewport);
      const shiftedCentre = centre.add([0, shiftPx]);
      const bounds = L.bounds(shiftedCentre.subtract(halfSize), shiftedCentre.add(halfSize));
      if (occupiedBounds.some((other) => other.overlaps(bounds))) continue;
      occupiedBounds.push(bounds);
      const html = createElement("span", {}, text);
      const icon = L.divIcon({
        html,
        className: `map-label ${groupName}-label`,
        iconSize: null,
        iconAnchor: [0, -offsetPx - shiftPx],
      });
      this.#layer.addLayer(L.marker(latLng, { icon, pane: "labels", interactive: false, keyboard: false }));
    }
  }
}

function findClearShift(centre, halfSize, animalPoints, viewport) {
  const [left, right] = [centre.x - halfSize.x, centre.x + halfSize.x];
  const nearPoints = animalPoints.filter(({ x }) => x > left - EAR_TAG_WIDTH_PX && x < right + ANIMAL_RADIUS_PX);
  const isClear = (shiftPx) =>
    viewport.contains(centre.add([0, shiftPx + Math.sign(shiftPx) * halfSize.y])) &&
    nearPoints.every(({ y }) => Math.abs(y - centre.y - shiftPx) >= halfSize.y + ANIMAL_RADIUS_PX);
  return SHIFTS_PX.find(isClear) ?? 0;
}

function positionLabel(groupName, { text, latLngs }) {
  const { anchor, offsetPx } = GROUPS[groupName];
  const isPolygon = Array.isArray(latLngs[0]);
  if (!isPolygon) return { text, groupName, latLng: latLngs[0] ?? latLngs, offsetPx: -HEIGHT_PX };
  const bounds = L.latLngBounds(latLngs[0]);
  const { lat, lng } = bounds.getCenter();
  return { text, groupName, offsetPx, latLng: [anchor === "north" ? bounds.getNorth() : lat, lng] };
}
