// The import of paddocks, hazards and water points.

import { createButton, createRow, createWarning } from "../components.js";
import { createElement } from "../dom.js";
import { formatArea, formatNames, joinDetails } from "../format.js";
import { createChoice, createSelect } from "../forms.js";
import { translate } from "../i18n.js";
import { createImportView, createItemList, setListed } from "./import-flow.js";
import { describeNote, STATUS_LABELS } from "./import-notes.js";

const KINDS = {
  paddock: { parameter: "paddocks", style: "draft", label: translate("As a paddock") },
  hazard: { parameter: "hazards", style: "hazard", label: translate("As a hazard") },
  water_point: { parameter: "water_points", style: "water_point", label: translate("As a water point") },
  exclusion_zone: {
    parameter: "exclusion_zones",
    style: "exclusion",
    label: translate("As an exclusion zone"),
  },
  boundary: { parameter: "boundaries", style: "boundary", label: translate("As the ranch's boundary") },
  none: { parameter: "skip", style: "reference", label: translate("Leave out") },
};

export function createPaddockImportView(context) {
  return createImportView(context, {
    title: translate("Import a map"),
    tab: "paddocks",
    path: ["imports", "paddocks"],
    hint: translate("KML, KMZ, GeoJSON, GeoPackage, a zipped shapefile, GPX, CSV or Excel."),
    columnFields: [["name_column", "name", translate("Column with the names")]],
    buildQuery: (formData) => ({ filename: formData.get("file").name }),
    createReview: (preview, query) => createReview(context.map, preview, query),
  });
}

function createReview(map, preview, query) {
  const items = [...preview.features, ...preview.other_features];
  map.showOverlay(
    items.flatMap(({ geometry, kind, simplification }) => [
      { geometry: simplification?.original_geometry, style: "reference" },
      { geometry, style: KINDS[kind ?? "none"].style },
    ]),
  );
  map.fitGeometries(items.map((item) => item.geometry));
  const hasLargeLoss = ({ notes }) => notes.some(({ code }) => code === "large_loss");
  const names = formatNames(items.filter(hasLargeLoss).map(({ name }) => name));
  const count = preview.features.filter(({ status }) => status !== "unchanged").length;
  return {
    items,
    saveLabel: translate("Save {count} shape|Save {count} shapes", { count }),
    fields: [
      Boolean(names) && createWarning(translate("Over 5% of the area is lost in: {names}", { names })),
      createItemList(items, (item) => createFeatureRow(map, item, query)),
    ],
    approvals: [
      items.some((item) => item.simplification) &&
        createChoice(
          { type: "checkbox", required: true },
          translate("Use the repaired boundaries"),
          translate("Each paddock stays inside its original, which is dashed on the map."),
        ),
      items.some((item) => item.status === "changed") &&
        createChoice({ type: "checkbox", required: true }, translate("Replace the saved shapes")),
    ],
  };
}

function createFeatureRow(map, item, query) {
  function selectKind(event) {
    for (const [kind, { parameter }] of Object.entries(KINDS)) {
      setListed(query, parameter, item.number, kind === event.target.value);
    }
  }

  const lostHa = item.simplification?.lost_area_ha;
  const summary = joinDetails(
    STATUS_LABELS[item.status],
    item.area_ha && formatArea(item.area_ha),
    lostHa && translate("{area} lost", { area: formatArea(lostHa) }),
  );
  const options = [...item.available_kinds, "none"].map((kind) => [kind, KINDS[kind].label]);
  const attributes = { "aria-label": translate("Import {name}", item), onchange: selectKind };
  return [
    createRow({
      title: item.name,
      details: [summary, ...item.notes.map(describeNote)],
      trailing: item.geometry && createButton(translate("Show"), () => map.fitGeometries([item.geometry])),
    }),
    options.length > 1 &&
      createElement("div.row.field", {}, createSelect(attributes, options, item.kind ?? "none")),
  ];
}
