// A map of shapes. A shape is { geometry, style, label?, onTap? }, where `style` is a key of SHAPE_STYLES.

import { coalesceCalls, createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { CoordinateFrame, createPoint } from "./coordinates.js";
import { LabelLayer } from "./label-layer.js";
import { SHAPE_STYLES } from "./legend.js";
import { createLocateButton, createLocationPrompt } from "./locator.js";

const MAX_ZOOM = 20;
const MAX_TILE_ZOOM = 18;
const FIT_PADDING_PX = 36;
const CONTROL_COLUMN_WIDTH_PX = 68; // This covers the zoom and location buttons, and a corner's handle beside them.
const HANDLE_RADIUS_PX = 10;
const FIT_OPTIONS = { padding: [CONTROL_COLUMN_WIDTH_PX, FIT_PADDING_PX], maxZoom: 17, animate: false };
const MAP_OPTIONS = {
  maxZoom: MAX_ZOOM,
  zoomSnap: 0.25,
  attributionControl: false,
  zoomControl: false,
  trackResize: false,
};

export class ShapeMap {
  element = createElement("div.map", { role: "region", "aria-label": translate("Map") });
  frame = new CoordinateFrame();
  #groups = new Map();
  #pendingGroups = new Set();
  // A view moves the map after it has set the shapes, which Leaflet would then project again.
  #scheduleDraw = coalesceCalls(() => {
    for (const group of this.#pendingGroups) group.addTo(this.leaflet);
    this.#pendingGroups.clear();
  });

  /** `signal` releases the map. A prompt with `promptOptions` covers it until it is positioned. */
  constructor(signal, promptOptions) {
    this.leaflet = L.map(this.element, { ...MAP_OPTIONS, center: [0, 0], zoom: 2 });
    this.labelLayer = new LabelLayer(this.leaflet);
    addTiles(this.leaflet, document.documentElement.dataset);
    const titles = { zoomInTitle: translate("Zoom in"), zoomOutTitle: translate("Zoom out") };
    this.leaflet.addControl(L.control.zoom(titles)).addControl(L.control.scale({ imperial: false }));
    this.addControl("topright", createLocateButton(this));
    const prompt = createLocationPrompt(this, promptOptions);
    L.DomEvent.disableClickPropagation(prompt);
    this.element.append(prompt);
    const resizeObserver = new ResizeObserver(() => this.leaflet.invalidateSize());
    resizeObserver.observe(this.element);
    // Without these global listeners the map is garbage collected. After Leaflet's remove(), a late response,
    // device location or animation frame would throw.
    signal.addEventListener("abort", () => {
      resizeObserver.disconnect();
      this.leaflet.keyboard.disable();
    });
  }

  get isPositioned() {
    return this.element.classList.contains("positioned");
  }

  addControl(position, element) {
    L.DomEvent.disableClickPropagation(element);
    this.leaflet.addControl(Object.assign(L.control({ position }), { onAdd: () => element }));
  }

  /** Add handlers of Leaflet's map events until `signal` aborts. */
  addListeners(handlers, signal) {
    this.leaflet.on(handlers);
    signal.addEventListener("abort", () => this.leaflet.off(handlers));
  }

  /** Replace the shapes that belong to the current view. */
  showOverlay(shapes) {
    this.showShapes("overlay", shapes);
    this.markProblems([]);
  }

  /** Mark GeoJSON positions, and bring the first into view. */
  markProblems(positions) {
    const shapes = positions.map((position) => ({ geometry: createPoint(position), style: "problem" }));
    this.showShapes("problem", shapes);
    if (positions.length) this.leaflet.panInside(this.frame.toLatLngs(positions[0]), FIT_OPTIONS);
  }

  /** Return the result of `request`. If it fails, mark the positions that the error names. */
  async markErrors(request) {
    try {
      return await request;
    } catch (error) {
      this.markProblems(error.parameters?.locations ?? []);
      throw error;
    }
  }

  showDeviceLocation(point) {
    this.showShapes("device", [{ geometry: point, style: "device" }]);
    this.fitGeometries([point]);
  }

  fitGeometries(geometries) {
    const latLngs = geometries.filter(Boolean).map((geometry) => this.frame.toLatLngs(geometry.coordinates));
    if (!latLngs.length) return;
    this.element.classList.add("positioned");
    const controlHeight = this.element.querySelector(".leaflet-bottom.leaflet-right").offsetHeight;
    const paddingBottomRight = [CONTROL_COLUMN_WIDTH_PX, Math.max(FIT_PADDING_PX, controlHeight + HANDLE_RADIUS_PX)];
    this.leaflet.invalidateSize().fitBounds(latLngs.flat(2), { ...FIT_OPTIONS, paddingBottomRight });
  }

  /** Replace the shapes of the group `groupName`. The first is on top. */
  showShapes(groupName, shapes) {
    const serialized = JSON.stringify(shapes);
    const previous = this.#groups.get(groupName);
    if (serialized === previous?.serialized) return;
    this.#pendingGroups.delete(previous?.group.remove());
    const located = shapes
      .filter((shape) => shape.geometry)
      .map((shape) => ({ ...shape, latLngs: this.frame.toLatLngs(shape.geometry.coordinates) }));
    const group = L.layerGroup(located.map(createLayer).reverse());
    this.#pendingGroups.add(group);
    this.#scheduleDraw();
    this.#groups.set(groupName, { serialized, group });
    const labels = located
      .filter((shape) => shape.label)
      .map(({ label: text, latLngs }) => ({ text, latLngs }));
    this.labelLayer.setLabels(groupName, labels);
  }
}

function createLayer({ geometry, latLngs, style, onTap }) {
  const createPath = { Point: L.circleMarker, LineString: L.polyline, Polygon: L.polygon }[geometry.type];
  const layer = createPath(latLngs, { ...SHAPE_STYLES[style], interactive: Boolean(onTap) });
  return onTap ? layer.on("click", onTap) : layer;
}

function addTiles(leaflet, { tileUrl, tileAttribution }) {
  if (!tileUrl) return;
  L.tileLayer(tileUrl, { maxZoom: MAX_ZOOM, maxNativeZoom: MAX_TILE_ZOOM }).addTo(leaflet);
  const escapedAttribution = createElement("span", {}, tileAttribution).outerHTML;
  L.control.attribution({ prefix: false }).addAttribution(escapedAttribution).addTo(leaflet);
}
