import { createButton, createButtonRow, createHint } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { createPoint, toPosition } from "./coordinates.js";
import { promptForCoordinates } from "./locator.js";
import { formatPosition } from "./position.js";

/** This class sets one point. It has the same interface as ShapeEditor. */
export class PointEditor {
  element = createElement("div.editor");
  isModified = false;
  #map;
  #geometry = null;

  constructor(map, signal) {
    this.#map = map;
    map.addListeners({ click: ({ latlng }) => this.#movePoint(createPoint(toPosition(latlng))) }, signal);
  }

  start(geometry) {
    this.#geometry = geometry;
    this.#map.showOverlay([{ geometry, style: "draft" }]);
    const showPoint = (point) => {
      this.#movePoint(point);
      this.#map.fitGeometries([point]);
    };
    patchChildren(
      this.element,
      createElement("strong", { role: "status" }, geometry && formatPosition(geometry.coordinates)),
      createHint(translate("Tap the map to set the position.")),
      createButtonRow(createButton(translate("Enter coordinates"), () => promptForCoordinates(showPoint))),
    );
  }

  finish() {
    if (!this.#geometry) throw new Error(translate("Tap the map to set the position."));
    return this.#geometry;
  }

  #movePoint(geometry) {
    this.start(geometry);
    this.isModified = true;
  }
}
