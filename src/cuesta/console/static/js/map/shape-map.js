// A map of shapes. A shape is { geometry, style, label?, onTap? }, where `style` is a key of SHAPE_STYLES.
// Leaflet parses strings as HTML, so labels are passed to it as elements.

import { createElement } from "../dom.js";
import { translate } from "../i18n.js";
import { CoordinateFrame, createPoint } from "./coordinates.js";
import { SHAPE_STYLES } from "./legend.js";
import { createLocateButton, createLocationPrompt } from "./locator.js";

const MAX_ZOOM = 20;
const MAX_TILE_ZOOM = 18;
const MIN_FEATURE_LABEL_ZOOM = 14;
const FIT_PADDING_PX = 36;
const FIT_OPTIONS = { padding: [FIT_PADDING_PX, FIT_PADDING_PX], maxZoom: 17, animate: false };
const MAP_OPTIONS = { maxZoom: MAX_ZOOM, zoomSnap: 0.25, attributionControl: false, zoomControl: false };

export class ShapeMap {
  element = createElement("div.map", { role: "region", "aria-label": translate("Map") });
  frame = new CoordinateFrame();
  #groups = new Map();

  /** `signal` releases the map. A prompt with `promptOptions` covers it until it is positioned. */
  constructor(signal, promptOptions) {
    this.leaflet = L.map(this.element, { ...MAP_OPTIONS, center: [0, 0], zoom: 2 });
    this.leaflet.createPane("features");
    addTiles(this.leaflet, document.documentElement.dataset);
    const titles = { zoomInTitle: translate("Zoom in"), zoomOutTitle: translate("Zoom out") };
    this.leaflet.addControl(L.control.zoom(titles)).addControl(L.control.scale({ imperial: false }));
    this.addControl("topright", createLocateButton(this));
    const prompt = createLocationPrompt(this, promptOptions);
    L.DomEvent.disableClickPropagation(prompt);
    this.element.append(prompt);
    this.leaflet.on("zoomend", () => {
      this.element.classList.toggle("zoomed-out", this.leaflet.getZoom() < MIN_FEATURE_LABEL_ZOOM);
    });
    const resizeObserver = new ResizeObserver(() => this.leaflet.invalidateSize());
    resizeObserver.observe(this.element);
    signal.addEventListener("abort", () => {
      resizeObserver.disconnect();
      this.leaflet.remove();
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
    const paddingBottomRight = [FIT_PADDING_PX, Math.max(FIT_PADDING_PX, controlHeight)];
    this.leaflet.invalidateSize().fitBounds(latLngs.flat(2), { ...FIT_OPTIONS, paddingBottomRight });
  }

  /** Replace the shapes of the group `groupName`. */
  showShapes(groupName, shapes) {
    const serialized = JSON.stringify(shapes);
    const previous = this.#groups.get(groupName);
    if (serialized === previous?.serialized) return;
    previous?.group.remove();
    const layers = shapes
      .filter((shape) => shape.geometry)
      .flatMap((shape) => this.#createLayers(groupName, shape));
    this.#groups.set(groupName, { serialized, group: L.layerGroup(layers).addTo(this.leaflet) });
  }

  #createLayers(groupName, { geometry, style, label, onTap }) {
    const latLngs = this.frame.toLatLngs(geometry.coordinates);
    const createLayer = { Point: L.circleMarker, LineString: L.polyline, Polygon: L.polygon }[geometry.type];
    const layer = createLayer(latLngs, { ...SHAPE_STYLES[style], interactive: Boolean(onTap) });
    if (onTap) layer.on("click", onTap);
    if (!label) return [layer];
    // A herd's label sits on its fence's northern edge, clear of the animals and of the paddock's name in the centre.
    const bounds = L.latLngBounds(geometry.type === "LineString" ? [latLngs[0]] : [latLngs].flat(2));
    const isCentred = style === "paddock" || groupName === "overlay";
    const anchor = isCentred ? bounds.getCenter() : [bounds.getNorth(), bounds.getCenter().lng];
    // Unlike a tooltip, an icon is placed without forcing a layout, which matters with many paddocks.
    const html = createElement(style === "paddock" ? "span.centred" : "span", {}, label);
    const icon = L.divIcon({ html, className: `map-label ${groupName}-label`, iconSize: null });
    const pane = groupName === "feature" ? "features" : "markerPane";
    return [layer, L.marker(anchor, { icon, pane, interactive: false, keyboard: false })];
  }
}

function addTiles(leaflet, { tileUrl, tileAttribution }) {
  if (!tileUrl) return;
  L.tileLayer(tileUrl, { maxZoom: MAX_ZOOM, maxNativeZoom: MAX_TILE_ZOOM }).addTo(leaflet);
  const escapedAttribution = createElement("span", {}, tileAttribution).outerHTML;
  L.control.attribution({ prefix: false }).addAttribution(escapedAttribution).addTo(leaflet);
}
