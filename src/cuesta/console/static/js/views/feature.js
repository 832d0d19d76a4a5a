// Creates, reshapes, renames or deletes a paddock, hazard or water point. No collar's fence changes.

import { createRandomId } from "../api.js";
import { createButton, createEmptyState, createHint, createStack, createViewHeader } from "../components.js";
import { createElement } from "../dom.js";
import { confirmAction, createField, createForm } from "../forms.js";
import { PointEditor } from "../map/point-editor.js";
import { MAX_FENCE_CORNER_COUNT, PolygonEditor } from "../map/polygon-editor.js";
import { FEATURE_KINDS } from "../ranch-store.js";

const UNCHANGED_FENCES_HINT = "Herds keep their current fences until you move them.";

export function createFeatureView({ api, store, map, buildLink, navigate }, kind, featureId) {
  const feature = store.state.features.find((item) => item.kind === kind && item.id === featureId);
  if (!Object.hasOwn(FEATURE_KINDS, kind) || (featureId && !feature)) {
    return { element: createEmptyState("This is no longer on the map.") };
  }
  const { collection, noun } = FEATURE_KINDS[kind];
  const path = [collection, featureId ?? createRandomId()];
  const editor = createEditor(map, kind, feature);
  map.fitGeometries([feature?.geometry]);
  editor?.start(feature?.geometry);

  async function writeFeature(method, body) {
    await api.send(method, path, body);
    await store.refresh();
    navigate("paddocks");
  }

  const confirmDeletion = () =>
    confirmAction({
      title: `Delete ${feature.name}?`,
      explanation: UNCHANGED_FENCES_HINT,
      submitLabel: `Delete ${noun}`,
      onConfirm: () => writeFeature("DELETE"),
    });
  const saveFeature = (formData) =>
    writeFeature("PUT", {
      name: formData.get("name").trim(),
      geometry: editor?.finish() ?? feature.geometry,
    });
  const form = createForm(
    {
      submitLabel: `Save ${noun}`,
      secondaryButton: feature && createButton("Delete", confirmDeletion),
      onSubmit: saveFeature,
    },
    editor?.element,
    createField(
      "Name",
      createElement("input", { type: "text", name: "name", required: true, value: feature?.name }),
    ),
    feature?.kind === "paddock" && createHint(UNCHANGED_FENCES_HINT),
  );
  const header = createViewHeader(`${feature ? "Edit" : "New"} ${noun}`, buildLink("paddocks"));
  return { element: createStack(header, form), dispose: () => editor?.dispose() };
}

/** Return null for a line, which only the API can create and the console can only rename. */
function createEditor(map, kind, feature) {
  const geometryType = feature?.geometry.type ?? (kind === "water_point" ? "Point" : "Polygon");
  if (geometryType === "LineString") return null;
  if (geometryType === "Point") return new PointEditor(map);
  return new PolygonEditor(map, kind === "paddock" ? MAX_FENCE_CORNER_COUNT : Infinity);
}
