// Draws and reshapes a polygon or a line. A ring is an array of LatLng; the first is the outer ring. A line
// is a single ring whose ends are not joined.

import { createButton, createButtonRow, createHint } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { toPosition } from "./coordinates.js";
import { DragHandles, HIT_RADIUS_PX } from "./drag-handles.js";
import { SHAPE_STYLES } from "./legend.js";

export const MAX_FENCE_CORNER_COUNT = 32;
const MIN_RING_CORNER_COUNT = 3;
const MIN_LINE_CORNER_COUNT = 2;
// A shorter edge has no midpoint, so that a press within reach of a corner never adds one.
const MIN_SPLIT_EDGE_PX = 4 * HIT_RADIUS_PX;

export class ShapeEditor {
  element = createElement("div.editor");
  #map;
  #maxCornerCount;
  #handles;
  #layer;
  #rings = [];
  #isLine = false;
  #isDrawing = false; // Whether the last ring is still open.
  #selection = null; // A selection is { ringIndex, cornerIndex }.
  #undoStack = [];

  constructor(map, maxCornerCount, signal) {
    this.#map = map;
    this.#maxCornerCount = maxCornerCount;
    this.#layer = L.layerGroup().addTo(map.leaflet);
    const listener = {
      onDragStart: (handle) => this.#startDrag(handle),
      onDrag: (latLng) => this.#moveSelection(latLng),
      onTap: (latLng, handle) => this.#handleTap(latLng, handle),
    };
    this.#handles = new DragHandles(map.leaflet, listener, signal);
    map.addListeners({ zoomend: () => this.#render() }, signal);
    signal.addEventListener("abort", () => this.#layer.remove());
  }

  get isModified() {
    return this.#undoStack.length > 0;
  }

  /** Reshape a GeoJSON Polygon or LineString, or draw a new polygon if `geometry` is absent. */
  start(geometry) {
    this.#isLine = geometry?.type === "LineString";
    const rings = this.#isLine ? [geometry.coordinates] : geometry?.coordinates.map((ring) => ring.slice(0, -1));
    this.#rings = rings ? this.#map.frame.toLatLngs(rings) : [[]];
    this.#isDrawing = !geometry;
    this.#selection = null;
    this.#undoStack = [];
    this.#render();
  }

  /** Make the outer ring's corners a "LineString" or a "Polygon". Earlier steps can no longer be undone. */
  setGeometryType(type) {
    const [corners] = this.#rings;
    this.#isLine = type === "LineString";
    this.#rings = [corners];
    this.#isDrawing = true;
    this.#selection = null;
    this.#undoStack = corners.length ? [[[[]], true]] : [];
    this.#render();
  }

  /** A hidden editor keeps its drawing and ignores the map. */
  setHidden(isHidden) {
    this.element.hidden = isHidden;
    this.#render();
  }

  /** Close any open ring and return the GeoJSON geometry. Throw if a ring has too few corners. */
  finish() {
    if (this.#rings.length > 1 && !this.#rings.at(-1).length) this.#rings.pop();
    if (this.#rings.at(-1).length < this.#minCornerCount) {
      const count = this.#minCornerCount;
      throw new Error(translate("Mark at least {count} corners on the map first.", { count }));
    }
    this.#isDrawing = false;
    this.#render();
    if (this.#isLine) return { type: "LineString", coordinates: this.#rings[0].map(toPosition) };
    return { type: "Polygon", coordinates: this.#rings.map((ring) => [...ring, ring[0]].map(toPosition)) };
  }

  get #minCornerCount() {
    return this.#isLine ? MIN_LINE_CORNER_COUNT : MIN_RING_CORNER_COUNT;
  }

  #applyChange(mutate) {
    this.#undoStack.push([this.#rings.map((ring) => [...ring]), this.#isDrawing]);
    this.#selection = null;
    mutate();
    this.#map.markProblems([]);
    this.#render();
  }

  #undoChange() {
    [this.#rings, this.#isDrawing] = this.#undoStack.pop();
    this.#selection = null;
    this.#render();
  }

  #handleTap(latLng, handle) {
    if (this.element.hidden) return;
    const ring = this.#rings.at(-1);
    if (!this.#isDrawing) {
      this.#selection = handle?.isMidpoint ? null : handle;
      this.#render();
    } else if (ring.length >= this.#minCornerCount && handle?.latLng === ring.at(this.#isLine ? -1 : 0)) {
      this.#applyChange(() => (this.#isDrawing = false));
    } else {
      this.#applyChange(() => ring.push(latLng));
    }
  }

  #startDrag(handle) {
    this.#applyChange(() => {
      if (handle.isMidpoint) this.#rings[handle.ringIndex].splice(handle.cornerIndex, 0, handle.latLng);
      this.#selection = handle;
    });
  }

  #moveSelection(latLng) {
    this.#rings[this.#selection.ringIndex][this.#selection.cornerIndex] = latLng;
    this.#render();
  }

  #openRing(closedRings) {
    this.#rings = [...closedRings, []];
    this.#isDrawing = true;
  }

  #isRingOpen(ringIndex) {
    return this.#isLine || (this.#isDrawing && ringIndex === this.#rings.length - 1);
  }

  #render() {
    const rings = this.element.hidden ? [] : this.#rings;
    this.#layer.clearLayers();
    rings.forEach((ring, ringIndex) => {
      const style = { ...SHAPE_STYLES[ringIndex ? "exclusion" : "draft"], interactive: false };
      this.#layer.addLayer((this.#isRingOpen(ringIndex) ? L.polyline : L.polygon)(ring, style));
    });
    this.#handles.setHandles(rings.flatMap((ring, ringIndex) => this.#listHandles(ring, ringIndex)));
    if (rings.length)
      patchChildren(this.element, this.#renderStatus(), createButtonRow(this.#renderButtons()));
  }

  #listHandles(ring, ringIndex) {
    const { leaflet } = this.#map;
    return ring.flatMap((latLng, cornerIndex) => {
      const isSelected =
        this.#selection?.ringIndex === ringIndex && this.#selection.cornerIndex === cornerIndex;
      const corner = {
        latLng,
        ringIndex,
        cornerIndex,
        className: `corner-handle ${isSelected ? "selected" : ""}`,
      };
      if (this.#isLine && cornerIndex === 0) return [corner];
      const edge = [ring.at(cornerIndex - 1), latLng];
      const lengthPx = leaflet.project(edge[0]).distanceTo(leaflet.project(edge[1]));
      if (this.#isDrawing || lengthPx < MIN_SPLIT_EDGE_PX) return [corner];
      const midpoint = L.latLngBounds(edge).getCenter();
      return [corner, { ...corner, latLng: midpoint, className: "midpoint-handle", isMidpoint: true }];
    });
  }

  #renderStatus() {
    const parameters = { count: this.#rings.flat().length, limit: this.#maxCornerCount };
    const status =
      parameters.count > parameters.limit
        ? translate("{count} corners, but a collar holds only {limit}", parameters)
        : translate("{count} corner|{count} corners", parameters);
    const drawingInstructions = this.#isLine
      ? translate("Tap the map at both ends and at each bend, in order, then tap Finish.")
      : translate("Tap the map at each corner, then tap the first corner or Finish.");
    const instructions = this.#isDrawing
      ? drawingInstructions
      : translate("Drag a corner to move it, or a small dot to add one. Zoom in for more dots.");
    return [createElement("strong", { role: "status" }, status), createHint(instructions)];
  }

  #renderButtons() {
    const createAction = (label, mutate) => createButton(label, () => this.#applyChange(mutate));
    const undoButton = this.isModified && createButton(translate("Undo"), () => this.#undoChange());
    if (this.#isDrawing) {
      const canClose = this.#rings.at(-1).length >= this.#minCornerCount;
      return [undoButton, canClose && createAction(translate("Finish"), () => (this.#isDrawing = false))];
    }
    const { ringIndex, cornerIndex } = this.#selection ?? {};
    const ring = this.#rings[ringIndex];
    return [
      undoButton,
      ring?.length > this.#minCornerCount &&
        createAction(translate("Delete corner"), () => ring.splice(cornerIndex, 1)),
      ringIndex > 0 && createAction(translate("Delete zone"), () => this.#rings.splice(ringIndex, 1)),
      !this.#isLine && createAction(translate("Add exclusion zone"), () => this.#openRing(this.#rings)),
      createAction(translate("Start again"), () => this.#openRing([])),
    ];
  }
}
