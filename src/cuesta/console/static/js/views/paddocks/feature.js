// Creates, reshapes, renames or deletes a paddock, hazard or water point. No collar's fence changes.

import { createRandomId } from "../../api.js";
import {
  createButton,
  createHint,
  createList,
  createNotFoundView,
  createRow,
  createStack,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { FEATURE_KINDS } from "../../feature-kinds.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { createForm, createNameField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { PointEditor } from "../../map/point-editor.js";
import { MAX_FENCE_CORNER_COUNT, PolygonEditor } from "../../map/polygon-editor.js";
import { getFenceName } from "../../status.js";

const UNCHANGED_FENCES_HINT = translate("Herds keep their fences and their planned moves as they are.");

export function createFeatureView(context, kind, featureId) {
  const { api, store, map, signal, buildLink, navigate } = context;
  let feature = store.listFeatures(kind).find((item) => item.id === featureId);
  if (!Object.hasOwn(FEATURE_KINDS, kind) || (featureId && !feature)) return createNotFoundView();
  const { collection, addLabel, saveLabel } = FEATURE_KINDS[kind];
  const path = [collection, featureId ?? createRandomId()];
  const initialName = feature?.name;
  const editor = createEditor(map, signal, kind, feature);
  map.fitGeometries([feature?.geometry]);
  editor?.start(feature?.geometry);

  async function writeFeature(saveOnce, request, label) {
    const saved = await map.markErrors(saveOnce(api, { ...request, path }, label));
    await store.refresh();
    if (saved?.conflicting_moves?.length) return form.replaceWith(createConflictList(context, saved));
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

  /** After a conflict, `feature` is the colleague's, which supplies whatever the user has not changed. */
  async function saveFeature(formData, saveOnce) {
    const name = formData.get("name").trim();
    const body = {
      name: name === initialName ? feature.name : name,
      geometry: feature && !editor?.isModified ? feature.geometry : editor.finish(),
      expected_revision: feature?.revision,
    };
    try {
      await writeFeature(saveOnce, { method: "PUT", body }, translate("Save {name}", body));
    } catch (error) {
      if (error.code === "feature_changed") {
        feature = await api.get(path);
        map.showOverlay([{ geometry: feature.geometry, style: "reference" }]);
      }
      throw error;
    }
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
    hasUnsavedChanges: () => form.isConnected && editor?.isModified,
  };
}

function createConflictList({ store, buildLink }, hazard) {
  const rows = hazard.conflicting_moves.map((move) =>
    createRow({
      href: buildLink("herd", move.herd_id),
      title: joinDetails(move.herd_id, getFenceName(move)),
      details: [move.activate_at ? formatDateTime(move.activate_at, store.state.ranch) : translate("Now")],
    }),
  );
  return createStack(
    createWarning(translate("{name} is saved, and these fences touch it.", hazard)),
    createList(rows),
  );
}

/** Return null for a line, which comes from a file or the API, and which the console can only rename. */
function createEditor(map, signal, kind, feature) {
  const geometryType = feature?.geometry.type ?? (kind === "water_point" ? "Point" : "Polygon");
  if (geometryType === "LineString") return null;
  if (geometryType === "Point") return new PointEditor(map, signal);
  return new PolygonEditor(map, kind === "paddock" ? MAX_FENCE_CORNER_COUNT : Infinity, signal);
}
