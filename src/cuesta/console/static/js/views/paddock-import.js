// Paddock import: a dry run shows what the file contains, and saving a simplified boundary needs approval.

import {
  createButton,
  createHint,
  createList,
  createRow,
  createSection,
  createStack,
  createViewHeader,
} from "../components.js";
import { createElement } from "../dom.js";
import { formatArea, formatCount, formatPercent } from "../format.js";
import { createChoice, createField, createForm, showStep } from "../forms.js";

export function createPaddockImportView(context) {
  const form = createForm(
    { submitLabel: "Preview", onSubmit: previewImport },
    createHint("KML, KMZ, GeoJSON, a zipped shapefile, GPX or CSV. Nothing is saved until you confirm."),
    createField("File", createElement("input", { type: "file", name: "file", required: true })),
    createChoice({ type: "checkbox", name: "replace" }, "Replace paddocks imported under the same name"),
  );
  const step = createStack(form);

  async function previewImport(formData) {
    const file = formData.get("file");
    const query = { filename: file.name, replace: formData.has("replace") };
    const uploadFile = (options) =>
      context.api.uploadFile(["imports", "paddocks"], file, { ...query, ...options });
    const preview = await uploadFile({ dry_run: true });
    if (step.isConnected) showStep(step, createImportReview(context, preview, uploadFile, showForm));
  }

  function showForm() {
    context.map.showOverlay([]);
    showStep(step, form);
  }

  return { element: createStack(createViewHeader("Import paddocks", context.buildLink("paddocks")), step) };
}

function createImportReview({ store, map, navigate }, { features, notes }, uploadFile, onBack) {
  const shapes = features.flatMap(({ geometry, simplification }) => [
    { geometry: simplification?.original_geometry, style: "reference" },
    { geometry, style: "draft" },
  ]);
  map.showOverlay(shapes);
  map.fitGeometries(features.map((feature) => feature.geometry));

  async function savePaddocks(formData) {
    await uploadFile({ approve_simplification: formData.has("approve") });
    await store.refresh();
    navigate("paddocks");
  }

  const rows = features.map((feature) =>
    createRow({
      title: feature.name,
      details: [formatArea(feature.area_ha), describeSimplification(feature)],
      trailing: createButton("Show", () => map.fitGeometries([feature.geometry])),
    }),
  );
  return createForm(
    {
      submitLabel: `Save ${formatCount(features.length, "paddock")}`,
      secondaryButton: createButton("Change", onBack),
      onSubmit: savePaddocks,
    },
    createList(rows),
    notes.length > 0 && createSection("Notes", notes.map(createHint)),
    features.some((feature) => feature.simplification) &&
      createChoice(
        { type: "checkbox", name: "approve", required: true },
        "Use the simplified boundaries",
        "Each stays inside its original, which is dashed on the map.",
      ),
  );
}

function describeSimplification({ area_ha: areaHa, simplification }) {
  if (!simplification) return null;
  const { original_corner_count: cornerCount, lost_area_ha: lostHa } = simplification;
  const loss = `${formatArea(lostHa)} (${formatPercent(lostHa / (areaHa + lostHa), 1)})`;
  return `Simplified from ${formatCount(cornerCount, "corner")}, losing ${loss}`;
}
