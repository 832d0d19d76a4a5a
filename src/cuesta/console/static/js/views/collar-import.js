import { createHint, createNotice, createStack, createViewHeader } from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { formatCount, formatNumber } from "../format.js";
import { createField, createForm } from "../forms.js";

export function createCollarImportView({ api, store, buildLink }) {
  const outcome = createElement("div", { role: "status" });

  async function importCollars(formData) {
    setChildren(outcome);
    const query = { herd_id: formData.get("herd_id").trim() || null };
    const result = await api.uploadFile(["imports", "collars"], formData.get("file"), query);
    await store.refresh();
    const title = `Imported ${formatCount(result.collar_count, "collar")}`;
    setChildren(outcome, createNotice("good", title, `${formatNumber(result.created_count)} new`));
  }

  const form = createForm(
    { submitLabel: "Import collars", onSubmit: importCollars },
    createHint("A CSV file with a dev_eui column, and optionally herd, ear_tag and key."),
    createField("File", createElement("input", { type: "file", name: "file", required: true })),
    createField("Herd for rows that name none", createElement("input", { type: "text", name: "herd_id" })),
  );
  return { element: createStack(createViewHeader("Import collars", buildLink("animals")), form, outcome) };
}
