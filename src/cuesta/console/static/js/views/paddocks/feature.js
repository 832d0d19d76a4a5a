// Creates, reshapes, renames or deletes a paddock, hazard or water point. No collar's fence changes.

import { createRandomId } from "../../api.js";
import {
  createButton,
  createEmptyState,
  createHint,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { FEATURE_KINDS } from "../../feature-kinds.js";
import { createForm, createNameField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { PointEditor } from "../../map/point-editor.js";
import { MAX_FENCE_CORNER_COUNT, PolygonEditor } from "../../map/polygon-editor.js";

const UNCHANGED_FENCES_HINT = translate("Herds keep their fences and their planned moves as they are.");

export function createFeatureView({ api, store, map, signal, buildLink, navigate }, kind, featureId) {
  const feature = store.listFeatures(kind).find((item) => item.id === featureId);
  if (!Object.hasOwn(FEATURE_KINDS, kind) || (featureId && !feature)) {
    return { element: createEmptyState(translate("This no longer exists. Someone may have removed it.")) };
  }
  const { collection, addLabel, saveLabel } = FEATURE_KINDS[kind];
  const path = [collection, featureId ?? createRandomId()];
  const editor = createEditor(map, signal, kind, feature);
  map.fitGeometries([feature?.geometry]);
  editor?.start(feature?.geometry);

  async function writeFeature(saveOnce, request, label) {
    await map.markErrors(saveOnce(api, { ...request, path }, label));
    await store.refresh();
    navigate("paddocks");
  }

  function confirmDeletion() {
    const title = translate("Delete {name}", feature);
    confirmAction({
      title,
      explanation: UNCHANGED_FENCES_HINT,
      submitLabel: translate("Delete"),
      onConfirm: (_, saveOnce) => writeFeature(saveOnce, { method: "DELETE" }, title),
    });
  }

  function saveFeature(formData, saveOnce) {
    const body = { name: formData.get("name").trim(), geometry: editor?.finish() ?? feature.geometry };
    return writeFeature(saveOnce, { method: "PUT", body }, translate("Save {name}", body));
  }

  const form = createForm(
    {
      submitLabel: saveLabel,
      secondaryButton: feature && createButton(translate("Delete"), confirmDeletion),
      onSubmit: saveFeature,
    },
    editor?.element,
    createNameField(translate("Name"), { value: feature?.name }),
    feature?.kind === "paddock" && createHint(UNCHANGED_FENCES_HINT),
  );
  return {
    element: createStack(createViewHeader(feature?.name ?? addLabel, buildLink("paddocks")), form),
    hasUnsavedChanges: () => editor?.isModified,
  };
}

/** Return null for a line, which comes from a file or the API, and which the console can only rename. */
function createEditor(map, signal, kind, feature) {
  const geometryType = feature?.geometry.type ?? (kind === "water_point" ? "Point" : "Polygon");
  if (geometryType === "LineString") return null;
  if (geometryType === "Point") return new PointEditor(map, signal);
  return new PolygonEditor(map, kind === "paddock" ? MAX_FENCE_CORNER_COUNT : Infinity, signal);
}
