// The map of one ranch: its features, fences and animals.

import { decideGate } from "../status.js";
import { AnimalLayer } from "./animal-layer.js";
import { locateCollar } from "./coordinates.js";
import { createLegend } from "./legend.js";
import { createLocationPrompt } from "./locator.js";
import { ShapeMap } from "./shape-map.js";

export class RanchMap extends ShapeMap {
  #animalLayer = new AnimalLayer(this.leaflet);
  #ranchGeometries = [];

  constructor(signal, importHref) {
    super(signal);
    this.addControl("bottomright", createLegend());
    const prompt = createLocationPrompt(this, importHref);
    L.DomEvent.disableClickPropagation(prompt);
    this.element.append(prompt);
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
    if (!this.isPositioned) this.fitRanch();
    this.showShapes("feature", featureShapes);
    this.showShapes("fence", fenceShapes);
    this.#animalLayer.setAnimals(
      located.map((collar, index) => ({ collar, latLng: this.frame.toLatLngs(points[index].coordinates) })),
    );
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
  const style = decideGate(herd, true).tone === "good" ? "confirmed" : "unconfirmed";
  return [
    { geometry: herd.current_edit?.geometry, style, label: herd.id },
    ...herd.scheduled_edits.map(({ geometry }) => ({ geometry, style: "scheduled" })),
  ];
}
