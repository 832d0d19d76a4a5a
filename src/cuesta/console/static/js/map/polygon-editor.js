// Draws and reshapes a polygon with Leaflet.draw. Each ring is a layer; the first is the outer ring.

import { createButton, createButtonRow, createHint } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatCount } from "../format.js";
import { toPosition } from "./coordinates.js";
import { SHAPE_STYLES } from "./legend.js";

export const MAX_FENCE_CORNER_COUNT = 32;
const MIN_RING_CORNER_COUNT = 3;
const HANDLE_ICON = L.divIcon({ className: "corner-handle", iconSize: [28, 28] });
const HANDLE_OPTIONS = { icon: HANDLE_ICON, touchIcon: HANDLE_ICON };

// Leaflet.draw adds a corner as soon as a finger touches the map, even to pan it. This handler ignores
// presses, and the editor adds a corner on Leaflet's click event, which a drag does not fire.
const RingDrawer = L.Draw.Polygon.extend({ _onTouch() {}, _onMouseDown() {}, _onMouseUp() {} });

// Handles respond only to a pointer, so they must not appear as buttons in the tab order.
L.Marker.mergeOptions({ keyboard: false });

export class PolygonEditor {
  element = createElement("div.editor");
  #map;
  #maxCornerCount;
  #rings = [];
  #drawer = null;
  #drawnCornerCount = 0;
  #mapHandlers = {
    click: ({ latlng }) => this.#drawer?.addVertex(latlng),
    "draw:drawvertex": ({ layers }) => {
      this.#drawnCornerCount = layers.getLayers().length;
      this.#render();
    },
    "draw:created": ({ layer }) => this.#addRing(layer.getLatLngs()[0]),
    "draw:drawstop": () => {
      this.#drawer = null;
      this.#drawnCornerCount = 0;
      this.#render();
    },
    "draw:editvertex": () => this.#render(),
  };

  constructor(map, maxCornerCount) {
    this.#map = map;
    this.#maxCornerCount = maxCornerCount;
    // Leaflet takes any two quick taps for a double click, even at different corners.
    map.leaflet.on(this.#mapHandlers).doubleClickZoom.disable();
  }

  /** Reshape a GeoJSON Polygon, or draw a new one if `geometry` is absent. */
  start(geometry) {
    this.clear();
    if (!geometry) return this.#drawRing();
    for (const ring of geometry.coordinates) this.#addRing(this.#map.frame.toLatLngs(ring.slice(0, -1)));
    this.#render();
  }

  /** Complete any ring in progress and return the GeoJSON Polygon. Throws if there is none. */
  finish() {
    if (this.#drawnCornerCount >= MIN_RING_CORNER_COUNT) this.#drawer.completeShape();
    if (!this.#rings.length || this.#drawnCornerCount) {
      throw new Error(`Mark at least ${MIN_RING_CORNER_COUNT} corners on the map first.`);
    }
    const rings = this.#rings.map((layer) => layer.getLatLngs()[0].map(toPosition));
    return { type: "Polygon", coordinates: rings.map((ring) => [...ring, ring[0]]) };
  }

  clear() {
    this.#drawer?.disable();
    for (const layer of this.#rings.splice(0)) layer.remove();
    patchChildren(this.element);
  }

  dispose() {
    this.clear();
    this.#map.leaflet.off(this.#mapHandlers).doubleClickZoom.enable();
  }

  #getNextRingStyle() {
    return { ...(this.#rings.length ? SHAPE_STYLES.exclusion : SHAPE_STYLES.draft), interactive: false };
  }

  #drawRing() {
    this.#drawer = new RingDrawer(this.#map.leaflet, {
      ...HANDLE_OPTIONS,
      shapeOptions: this.#getNextRingStyle(),
    });
    this.#drawer.enable();
    this.#render();
  }

  #addRing(latLngs) {
    const layer = L.polygon(latLngs, { ...this.#getNextRingStyle(), poly: HANDLE_OPTIONS });
    layer.addTo(this.#map.leaflet).editing.enable();
    this.#rings.push(layer);
  }

  #removeLastRing() {
    this.#rings.pop().remove();
    this.#render();
  }

  #render() {
    this.#map.leaflet.getContainer().classList.toggle("drawing", this.#drawer !== null);
    const count = this.#rings.reduce(
      (sum, layer) => sum + layer.getLatLngs()[0].length,
      this.#drawnCornerCount,
    );
    const excess = count > this.#maxCornerCount ? `, but a collar holds only ${this.#maxCornerCount}` : "";
    const instructions = this.#drawer
      ? "Tap the map at each corner, then tap the first corner or Finish."
      : "Drag a corner to move it, or tap it to delete it. Drag a midpoint to add one.";
    patchChildren(
      this.element,
      createElement("strong", { role: "status" }, formatCount(count, "corner") + excess),
      createHint(instructions),
      createButtonRow(this.#drawer ? this.#createDrawingButtons() : this.#createEditingButtons()),
    );
  }

  #createDrawingButtons() {
    return [
      this.#rings.length > 0 && createButton("Cancel zone", () => this.#drawer.disable()),
      this.#drawnCornerCount === 1 && !this.#rings.length && createButton("Start again", () => this.start()),
      this.#drawnCornerCount > 1 && createButton("Undo corner", () => this.#drawer.deleteLastVertex()),
      this.#drawnCornerCount >= MIN_RING_CORNER_COUNT &&
        createButton("Finish", () => this.#drawer.completeShape()),
    ];
  }

  #createEditingButtons() {
    return [
      createButton("Start again", () => this.start()),
      this.#rings.length > 0 && createButton("Add exclusion zone", () => this.#drawRing()),
      this.#rings.length > 1 && createButton("Remove last zone", () => this.#removeLastRing()),
    ];
  }
}
