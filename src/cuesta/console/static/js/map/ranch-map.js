// The map of one ranch: its features, fences, gateways and animals.

import { formatAnimalCount } from "../format.js";
import { createGatewayShape } from "../gateway-status.js";
import { translate } from "../i18n.js";
import { getAnimalName } from "../status.js";
import { AnimalLayer } from "./animal-layer.js";
import { locateCollar } from "./coordinates.js";
import { createLegend } from "./legend.js";
import { ShapeMap } from "./shape-map.js";

const NO_PRESENT_ITEMS = { herds: [], collars: [], pens: [], gateways: [] };

export class RanchMap extends ShapeMap {
  #animalLayer = new AnimalLayer(this.leaflet);
  #ranchGeometries = [];
  #state = null;

  constructor(signal, importHref) {
    super(signal, { title: translate("Where is your ranch?"), importHref });
    this.addControl("bottomright", createLegend());
  }

  showState(state) {
    this.#state = state;
    const isPast = this.element.classList.contains("past");
    const { herds, collars, features, gateways, pens } = isPast ? { ...state, ...NO_PRESENT_ITEMS } : state;
    const located = collars.filter((collar) => collar.position);
    const points = located.map(locateCollar);
    const featureShapes = features.map(({ geometry, kind, name }) => ({
      geometry,
      style: kind,
      label: kind !== "boundary" && name,
    }));
    const fenceShapes = [...herds.flatMap(listFenceShapes), ...pens.map(createPenShape)];
    this.#ranchGeometries = [...points, ...[...featureShapes, ...fenceShapes].map((shape) => shape.geometry)];
    if (!this.isPositioned) this.fitRanch();
    this.showShapes("feature", featureShapes);
    this.showShapes("fence", fenceShapes);
    this.showShapes("gateway", gateways.map(createGatewayShape));
    const latLngs = points.map((point) => this.frame.toLatLngs(point.coordinates));
    this.#animalLayer.setAnimals(located.map((collar, index) => ({ collar, latLng: latLngs[index] })));
    this.labelLayer.setAnimalPositions(latLngs);
  }

  /** Hide the present animals, fences and gateways until `signal` aborts, so that none is taken for a past one. */
  hidePresent(signal) {
    const setPast = (isPast) => {
      this.element.classList.toggle("past", isPast);
      this.showState(this.#state);
    };
    setPast(true);
    signal.addEventListener("abort", () => setPast(false));
  }

  /** Call `onTap(collar)` for each tap on an animal, until `signal` aborts. */
  addAnimalListener(onTap, signal) {
    const handleClick = ({ containerPoint }) => {
      const collar = this.#animalLayer.findCollarAt(containerPoint);
      if (collar) onTap(collar);
    };
    this.addListeners({ click: handleClick }, signal);
  }

  fitRanch() {
    this.fitGeometries(this.#ranchGeometries);
  }

  fitHerd(herd, ...otherGeometries) {
    const fences = [herd.current_edit, ...herd.scheduled_edits].map((edit) => edit?.geometry);
    this.fitGeometries([...herd.collars.map(locateCollar), ...fences, ...otherGeometries]);
  }
}

function listFenceShapes(herd) {
  const style = herd.readiness === "ready" ? "confirmed" : "unconfirmed";
  const isInHandover = herd.collars.some((collar) => collar.handover !== "none");
  return [
    { geometry: isInHandover ? herd.current_edit?.previous_geometry : null, style: "handover" },
    { geometry: herd.current_edit?.geometry, style, label: herd.id },
    ...herd.scheduled_edits.map(({ geometry }) => ({ geometry, style: "scheduled" })),
  ];
}

function createPenShape({ geometry, collars }) {
  const name = collars.length === 1 ? getAnimalName(collars[0]) : formatAnimalCount(collars.length);
  const style = collars.every((collar) => collar.has_due_fence) ? "confirmed" : "unconfirmed";
  return { geometry, style, label: translate("Pen: {name}", { name }) };
}
