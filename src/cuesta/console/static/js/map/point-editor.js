import { createHint } from "../components.js";
import { createElement } from "../dom.js";
import { createPoint, toPosition } from "./coordinates.js";

/** Places one point. It has the same interface as PolygonEditor. */
export class PointEditor {
  element = createElement("div.editor", {}, createHint("Tap the map to set the position."));
  #map;
  #geometry = null;
  #mapHandlers = { click: ({ latlng }) => this.start(createPoint(toPosition(latlng))) };

  constructor(map) {
    this.#map = map;
    map.leaflet.on(this.#mapHandlers);
  }

  start(geometry) {
    this.#geometry = geometry;
    this.#map.showOverlay([{ geometry, style: "draft" }]);
  }

  finish() {
    if (!this.#geometry) throw new Error("Tap the map to set the position first.");
    return this.#geometry;
  }

  dispose() {
    this.#map.leaflet.off(this.#mapHandlers);
  }
}
