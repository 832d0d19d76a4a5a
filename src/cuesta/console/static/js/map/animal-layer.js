// Draws all animals on one canvas. A DOM marker for each would not scale to thousands of collars.

import { coalesceCalls } from "../dom.js";
import { getAnimalName } from "../status.js";
import { ANIMAL_SYMBOLS, getAnimalSymbol } from "../symbols.js";

const MAX_LABEL_COUNT = 40; // With more animals in view, only those to find are labelled.
const LABEL_OFFSET_PX = [10, 4];
const LABEL_HEIGHT_PX = 11;
const HIT_RADIUS_PX = 16;
const FULL_SIZE_ZOOM = 16;
const SCALE_PER_ZOOM_LEVEL = 0.17;
const MIN_SCALE = 0.45;
const PATHS = new Map(Object.values(ANIMAL_SYMBOLS).map(({ path }) => [path, new Path2D(path)]));

export class AnimalLayer {
  #map;
  #canvas;
  #animals = [];
  #visibleAnimals = [];
  #scheduleDraw = coalesceCalls(() => this.#draw());

  constructor(map) {
    this.#map = map;
    this.#canvas = L.DomUtil.create("canvas", "leaflet-zoom-hide", map.createPane("animals"));
    map.on("moveend", () => this.#scheduleDraw());
  }

  /** `animals` is an array of { collar, latLng }. Those that need a visit are drawn on top. */
  setAnimals(animals) {
    this.#animals = animals.toSorted(
      (left, right) => left.collar.needs_attention - right.collar.needs_attention,
    );
    this.#scheduleDraw();
  }

  findCollarAt(containerPoint) {
    const getDistance = ({ point }) => point.distanceTo(containerPoint);
    const hits = this.#visibleAnimals.filter((animal) => getDistance(animal) <= HIT_RADIUS_PX);
    return hits.sort((left, right) => getDistance(left) - getDistance(right))[0]?.collar;
  }

  #draw() {
    const size = this.#map.getSize();
    const viewport = L.bounds([0, 0], size);
    this.#visibleAnimals = this.#animals
      .map(({ collar, latLng }) => ({ collar, point: this.#map.latLngToContainerPoint(latLng) }))
      .filter(({ point }) => viewport.contains(point));

    const context = this.#resetCanvas(size);
    const scale = Math.max(
      MIN_SCALE,
      1 - SCALE_PER_ZOOM_LEVEL * Math.max(0, FULL_SIZE_ZOOM - this.#map.getZoom()),
    );
    const drawnKeys = new Set();
    for (const { collar, point } of this.#visibleAnimals) {
      // Zoomed out, most animals share a cell of 2 by 2 pixels with an equal symbol.
      const symbol = getAnimalSymbol(collar);
      const key = `${point.x >> 1} ${point.y >> 1} ${symbol.fill} ${symbol.path}`;
      if (!drawnKeys.has(key)) drawSymbol(context, symbol, point, collar.needs_attention ? 1 : scale);
      drawnKeys.add(key);
    }
    const isCrowded = this.#visibleAnimals.length > MAX_LABEL_COUNT;
    const labelled = this.#visibleAnimals.filter(({ collar }) => !isCrowded || collar.needs_attention);
    if (labelled.length <= MAX_LABEL_COUNT) drawLabels(context, labelled, this.#visibleAnimals);
  }

  #resetCanvas(size) {
    L.DomUtil.setPosition(this.#canvas, this.#map.containerPointToLayerPoint([0, 0]));
    Object.assign(this.#canvas, { width: size.x * devicePixelRatio, height: size.y * devicePixelRatio });
    Object.assign(this.#canvas.style, { width: `${size.x}px`, height: `${size.y}px` });
    const context = this.#canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    context.lineJoin = "round";
    return context;
  }
}

function drawSymbol(context, { path, fill, stroke, width }, point, scale) {
  context.save();
  context.transform(scale, 0, 0, scale, point.x, point.y);
  Object.assign(context, { fillStyle: fill, strokeStyle: stroke, lineWidth: width });
  context.fill(PATHS.get(path));
  context.stroke(PATHS.get(path));
  context.restore();
}

/** Label the topmost animals first, and omit a label that would cover another label or an animal. */
function drawLabels(context, animals, visibleAnimals) {
  const font = `600 ${LABEL_HEIGHT_PX}px ${getComputedStyle(document.body).fontFamily}`;
  Object.assign(context, { font, fillStyle: "#1b241e", strokeStyle: "#fff", lineWidth: 3 });
  const occupiedBounds = [];
  for (const { collar, point } of animals.toReversed()) {
    const name = getAnimalName(collar);
    const origin = point.add(LABEL_OFFSET_PX);
    const bounds = L.bounds(origin, origin.add([context.measureText(name).width, -LABEL_HEIGHT_PX]));
    if (occupiedBounds.some((other) => other.intersects(bounds))) continue;
    if (!collar.needs_attention && visibleAnimals.some((other) => bounds.contains(other.point))) continue;
    occupiedBounds.push(bounds);
    context.strokeText(name, origin.x, origin.y);
    context.fillText(name, origin.x, origin.y);
  }
}
