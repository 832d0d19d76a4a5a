// Creates, reshapes, renames or deletes a paddock, hazard or water point. No collar's fence changes.

import { createRandomId } from "../../api.js";
import {
  createButton,
  createHint,
  createLinkButton,
  createNotFoundView,
  createParagraph,
  createStack,
  createViewHeader,
} from "../../components.js";
import { FEATURE_KINDS } from "../../feature-kinds.js";
import { createField, createForm, createNameField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { PointEditor } from "../../map/point-editor.js";
import { MAX_FENCE_CORNER_COUNT, ShapeEditor } from "../../map/shape-editor.js";
import { createPlanRemedy } from "../../operations/remedies.js";
import { reviewInDialog } from "../../operations/review.js";
import { createWarnings } from "../../operations/warnings.js";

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
  editor.start(feature?.geometry);

  function showResult(saved) {
    if (saved.warnings.length) form.replaceWith(createSavedWarnings(context, saved));
    else navigate("paddocks");
  }

  /** A change without warnings needs no review. */
  async function writeFeature(saveOnce, body) {
    const title = translate("Save {name}", body);
    const request = { method: "PUT", path, body };
    const preview = await map.markErrors(api.send("PUT", path, body, { query: { dry_run: true } }));
    if (preview.warnings.length) {
      const operation = { title, submitLabel: saveLabel, buildRequest: () => request, onSaved: showResult };
      return reviewInDialog(context, operation);
    }
    const saved = await saveOnce(api, request, title);
    await store.refresh();
    showResult(saved);
  }

  function confirmDeletion() {
    reviewInDialog(context, {
      title: translate("Delete {name}", feature),
      submitLabel: translate("Delete"),
      variant: "danger",
      buildRequest: () => ({ method: "DELETE", path }),
      createDetails: () => createParagraph(UNCHANGED_FENCES_HINT),
      onSaved: () => navigate("paddocks"),
    });
  }

  /** After a conflict, `feature` is the colleague's, which supplies whatever the user has not changed. */
  async function saveFeature(formData, saveOnce) {
    const name = formData.get("name").trim();
    const body = {
      name: name === initialName ? feature.name : name,
      geometry: feature && !editor.isModified ? feature.geometry : editor.finish(),
      expected_revision: feature?.revision,
    };
    try {
      await writeFeature(saveOnce, body);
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
    kind === "hazard" && !feature && createGeometryTypeField(editor),
    editor.element,
    createNameField(translate("Name"), { value: feature?.name }),
    feature?.kind === "paddock" && createHint(UNCHANGED_FENCES_HINT),
  );
  return {
    element: createStack(createViewHeader(feature?.name ?? addLabel, buildLink("paddocks")), form),
    hasUnsavedChanges: () => form.isConnected && editor.isModified,
  };
}

function createSavedWarnings(context, feature) {
  const { store, buildLink, navigate } = context;
  const createRemedy = (warning) =>
    createPlanRemedy(context, warning, () => navigate("herd", warning.herd_id)) ??
    createLinkButton(translate("Open {name}", { name: warning.herd_id }), buildLink("herd", warning.herd_id));
  return createStack(
    createParagraph(translate("{name} is saved. These herds stay marked while the risk lasts.", feature)),
    createWarnings(store, feature.warnings, createRemedy),
  );
}

function createGeometryTypeField(editor) {
  const options = [
    ["Polygon", translate("An area, such as a bog")],
    ["LineString", translate("A line, such as a road")],
  ];
  const onchange = (event) => editor.setGeometryType(event.target.value);
  return createField(translate("Shape"), createSelect({ onchange }, options));
}

function createEditor(map, signal, kind, feature) {
  const geometryType = feature?.geometry.type ?? (kind === "water_point" ? "Point" : "Polygon");
  if (geometryType === "Point") return new PointEditor(map, signal);
  return new ShapeEditor(map, kind === "paddock" ? MAX_FENCE_CORNER_COUNT : Infinity, signal);
}
