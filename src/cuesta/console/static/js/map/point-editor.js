import { createHint } from "../components.js";
import { createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { createPoint, toPosition } from "./coordinates.js";

/** Sets one point. It has the same interface as PolygonEditor. */
export class PointEditor {
  element = createElement("div.editor", {}, createHint(translate("Tap the map to set the position.")));
  isModified = false;
  #map;
  #geometry = null;

  constructor(map, signal) {
    this.#map = map;
    const handleClick = ({ latlng }) => {
      this.start(createPoint(toPosition(latlng)));
      this.isModified = true;
    };
    map.addListeners({ click: handleClick }, signal);
  }

  start(geometry) {
    this.#geometry = geometry;
    this.#map.showOverlay([{ geometry, style: "draft" }]);
  }

  finish() {
    if (!this.#geometry) throw new Error(translate("Tap the map to set the position."));
    return this.#geometry;
  }
}
