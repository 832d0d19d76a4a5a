// The import of a list of collars, or of ear tags and herds.

import { createRow } from "../components.js";
import { createElement } from "../dom.js";
import { joinDetails } from "../format.js";
import { createChoice, createInputField } from "../forms.js";
import { translate } from "../i18n.js";
import { createImportView, createItemList, setListed } from "./import-flow.js";
import { describeNote, STATUS_LABELS } from "./import-notes.js";

export function createCollarImportView(context) {
  const herdLabel = translate("Herd for rows that name none");
  return createImportView(context, {
    title: translate("Import collars"),
    tab: "animals",
    path: ["imports", "collars"],
    hint: translate("A CSV, Excel or JSON list of DevEUIs. A list of ear tags and herds regroups animals."),
    fileFields: createInputField(herdLabel, { type: "text", name: "herd_id", required: false }),
    columnFields: [
      ["dev_eui_column", "dev_eui", translate("Column with the DevEUIs")],
      ["herd_column", "herd_id", translate("Column with the herds")],
      ["ear_tag_column", "animal_id", translate("Column with the ear tags")],
      ["key_column", "key", translate("Column with the keys")],
      ["ranch_column", "ranch_id", translate("Column with the ranches")],
    ],
    // The review requires its own confirmation for each preview that removes a fence.
    saveQuery: { confirm_fence_removal: true },
    buildQuery: (formData) => ({ herd_id: formData.get("herd_id").trim() || null }),
    createReview: (preview, query) => createReview(context.store.state.ranch.id, preview, query),
  });
}

function createReview(ranchId, { rows }, query) {
  const countRows = (...codes) =>
    rows.filter(({ notes }) => notes.some(({ code }) => codes.includes(code))).length;
  const count = rows.filter(({ status }) => ["new", "changed"].includes(status)).length;
  const onchange = (event) => (query.reactivate = event.target.checked || undefined);
  return {
    items: rows,
    saveLabel: translate("Save {count} collar|Save {count} collars", { count }),
    fields: [
      countRows("retired", "reactivated") > 0 &&
        createChoice(
          { type: "checkbox", checked: query.reactivate, onchange },
          translate("Make retired collars active again"),
        ),
      createItemList(rows, (row) => createCollarRow(ranchId, row, query)),
    ],
    approvals: [
      countRows("fence_removed") > 0 &&
        createChoice(
          { type: "checkbox", required: true },
          translate("Remove the fence of {count} animal|Remove the fences of {count} animals", {
            count: countRows("fence_removed"),
          }),
        ),
      rows.some(({ status }) => status === "changed") &&
        createChoice({ type: "checkbox", required: true }, translate("Change the registered collars")),
    ],
  };
}

function createCollarRow(ranchId, row, query) {
  const location = joinDetails(row.sheet, translate("Line {line_number}", row));
  return createRow({
    leading: createElement("input", {
      type: "checkbox",
      "aria-label": location,
      checked: row.notes[0]?.code !== "left_out",
      onchange: (event) => setListed(query, "skip", row.number, !event.target.checked),
    }),
    title: row.animal_id ?? row.dev_eui ?? location,
    details: [
      joinDetails(STATUS_LABELS[row.status], row.herd_id, row.ranch_id !== ranchId && row.ranch_id),
      ...row.notes.map(describeNote),
      (row.animal_id ?? row.dev_eui) && joinDetails(location, row.animal_id && row.dev_eui),
    ],
  });
}
