// What rotations and strips have in common: fences in order, at equal intervals.

import { addDays } from "../../format.js";
import { createFieldRow, createInputField } from "../../forms.js";
import { translate } from "../../i18n.js";

export function createScheduleFields(startTime) {
  return createFieldRow(
    createInputField(translate("First move"), { type: "datetime-local", name: "start", value: startTime }),
    createInputField(translate("Days in each"), { type: "number", name: "days", value: 1, min: 1, max: 365 }),
  );
}

/** Return a move of the draft for each { fence, source }, at the times that the schedule fields give. */
export function scheduleMoves(formData, entries) {
  return entries.map(({ fence, source }, index) => ({
    fence,
    source: { ...source },
    localTime: addDays(formData.get("start"), index * Number(formData.get("days"))),
  }));
}

/** Return a shape for each distinct fence, labelled with all its positions in `fences`. */
export function numberFences(fences) {
  const shapes = new Map();
  fences.forEach(({ geometry }, index) => {
    const key = JSON.stringify(geometry);
    const label = [shapes.get(key)?.label, index + 1].filter(Boolean).join(", ");
    shapes.set(key, { geometry, style: "draft", label });
  });
  return [...shapes.values()];
}

export function showNumberedFences(map, fences) {
  map.showOverlay(numberFences(fences));
  map.fitGeometries(fences.map((fence) => fence.geometry));
}
