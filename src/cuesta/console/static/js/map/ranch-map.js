// The map of one ranch. A shape is { geometry, style, label? }, where `style` is a key of SHAPE_STYLES.
// Leaflet parses strings as HTML, so labels are passed to it as elements.

import { createElement } from "../dom.js";
import { decideGate } from "../status.js";
import { AnimalLayer } from "./animal-layer.js";
import { CoordinateFrame, locateCollar } from "./coordinates.js";
import { SHAPE_STYLES, createLegendControl } from "./legend.js";

const MAX_ZOOM = 20;
const MAX_TILE_ZOOM = 18;
const MIN_FEATURE_LABEL_ZOOM = 14;
const FIT_PADDING_PX = 36;
const FIT_OPTIONS = { padding: [FIT_PADDING_PX, FIT_PADDING_PX], maxZoom: 17, animate: false };

export class RanchMap {
  frame = new CoordinateFrame();
  #isSelectionEnabled = true;
  #legend = createLegendControl();
  #animalLayer;
  #resizeObserver;
  #groups = new Map();
  #ranchGeometries = [];
  #hasFitted = false;

  constructor(container, config, onSelectCollar) {
    const options = { center: [0, 0], zoom: 2, maxZoom: MAX_ZOOM, zoomSnap: 0.25, attributionControl: false };
    this.leaflet = L.map(container, options);
    if (config.tile_url) addTiles(this.leaflet, config);
    this.leaflet.addControl(L.control.scale({ imperial: false })).addControl(this.#legend);
    this.#animalLayer = new AnimalLayer(this.leaflet);
    this.leaflet.on("click", ({ containerPoint }) => {
      const collar = this.#isSelectionEnabled && this.#animalLayer.findCollarAt(containerPoint);
      if (collar) onSelectCollar(collar);
    });
    this.leaflet.on("zoomend", () => {
      container.classList.toggle("zoomed-out", this.leaflet.getZoom() < MIN_FEATURE_LABEL_ZOOM);
    });
    this.#resizeObserver = new ResizeObserver(() => this.leaflet.invalidateSize());
    this.#resizeObserver.observe(container);
  }

  showState({ herds, collars, features }) {
    const located = collars.filter((collar) => collar.position);
    const points = located.map(locateCollar);
    const featureShapes = features.map(({ geometry, kind, name }) => ({
      geometry,
      style: kind,
      label: name,
    }));
    const fenceShapes = herds.flatMap(listFenceShapes);
    this.#ranchGeometries = [...points, ...[...featureShapes, ...fenceShapes].map((shape) => shape.geometry)];
    if (!this.#hasFitted) this.fitRanch();
    this.#showShapes("feature", featureShapes);
    this.#showShapes("fence", fenceShapes);
    this.#animalLayer.setAnimals(
      located.map((collar, index) => ({ collar, latLng: this.frame.toLatLngs(points[index].coordinates) })),
    );
  }

  /** Call after the layout for a new view is set. In an editor, a tap on an animal must not leave the view. */
  prepareView(isEditor) {
    this.#isSelectionEnabled = !isEditor;
    this.showOverlay([]);
    this.leaflet.invalidateSize();
  }

  /** Replace the shapes that belong to the current view. */
  showOverlay(shapes) {
    this.#showShapes("overlay", shapes);
  }

  fitRanch() {
    this.fitGeometries(this.#ranchGeometries);
  }

  fitHerd(herd, ...otherGeometries) {
    const fences = [herd.current_edit, ...herd.scheduled_edits].map((edit) => edit?.geometry);
    this.fitGeometries([...herd.collars.map(locateCollar), ...fences, ...otherGeometries]);
  }

  fitGeometries(geometries) {
    const latLngs = geometries.filter(Boolean).map((geometry) => this.frame.toLatLngs(geometry.coordinates));
    if (!latLngs.length) return;
    this.#hasFitted = true;
    const paddingBottomRight = [
      FIT_PADDING_PX,
      FIT_PADDING_PX / 2 + this.#legend.getContainer().offsetHeight,
    ];
    this.leaflet.invalidateSize().fitBounds(latLngs.flat(2), { ...FIT_OPTIONS, paddingBottomRight });
  }

  dispose() {
    this.#resizeObserver.disconnect();
    this.leaflet.remove();
  }

  #showShapes(groupName, shapes) {
    const serialized = JSON.stringify(shapes);
    const previous = this.#groups.get(groupName);
    if (serialized === previous?.serialized) return;
    previous?.group.remove();
    const layers = shapes
      .filter((shape) => shape.geometry)
      .flatMap((shape) => this.#createLayers(groupName, shape));
    this.#groups.set(groupName, { serialized, group: L.layerGroup(layers).addTo(this.leaflet) });
  }

  #createLayers(groupName, { geometry, style, label }) {
    const latLngs = this.frame.toLatLngs(geometry.coordinates);
    const createLayer = { Point: L.circleMarker, LineString: L.polyline, Polygon: L.polygon }[geometry.type];
    const layer = createLayer(latLngs, { ...SHAPE_STYLES[style], interactive: false });
    if (!label) return [layer];
    // A herd's label sits above its fence, clear of the animals and of the paddock's name in the centre.
    const corners = [latLngs].flat(2);
    const isCentred = style === "paddock";
    const anchor = isCentred
      ? L.latLngBounds(corners).getCenter()
      : corners.reduce((northmost, corner) => (corner.lat > northmost.lat ? corner : northmost));
    // Unlike a tooltip, an icon is placed without forcing a layout, which matters with many paddocks.
    const html = createElement(isCentred ? "span.centred" : "span", {}, label);
    const icon = L.divIcon({ html, className: `map-label ${groupName}-label`, iconSize: null });
    return [layer, L.marker(anchor, { icon, interactive: false })];
  }
}

function addTiles(map, { tile_url: url, tile_attribution: attribution }) {
  L.tileLayer(url, { maxZoom: MAX_ZOOM, maxNativeZoom: MAX_TILE_ZOOM }).addTo(map);
  const escapedAttribution = createElement("span", {}, attribution).outerHTML;
  L.control.attribution({ prefix: false }).addAttribution(escapedAttribution).addTo(map);
}

function listFenceShapes(herd) {
  const style = decideGate(herd, true).tone === "good" ? "confirmed" : "unconfirmed";
  return [
    { geometry: herd.current_edit?.geometry, style, label: herd.id },
    ...herd.scheduled_edits.map(({ geometry }) => ({ geometry, style: "scheduled" })),
  ];
}
