// The steps of every import: choose a file, review its preview, and save exactly that preview.

import {
  createButton,
  createHint,
  createList,
  createStack,
  createViewHeader,
  createWarning,
} from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { formatNumber, joinDetails } from "../format.js";
import {
  createField,
  createForm,
  createInputField,
  createSelect,
  showStep,
  updateSubmitButton,
} from "../forms.js";
import { translate } from "../i18n.js";
import { createRiskReview } from "../operations/warnings.js";
import { describeNote, STATUS_LABELS } from "./import-notes.js";

const PAGE_SIZE = 100;

/**
 * `createReview(preview, query)` returns { items, fields, approvals, saveLabel }. Its fields change `query`.
 * `columnFields` has [query parameter, field, label] for each field whose column the user can choose.
 */
export function createImportView(context, definition) {
  const { title, tab, path, hint, columnFields, fileFields, buildQuery, createReview } = definition;
  const fileInput = createInputField(translate("File"), {
    type: "file",
    name: "file",
    onchange: () => {
      answers = {};
      setChildren(columnChoices);
      setChildren(planChoice);
    },
  });
  const columnChoices = createStack();
  const planChoice = createStack();
  const fileForm = createForm(
    { submitLabel: translate("Preview"), onSubmit: readFile },
    createHint(hint),
    fileInput,
    fileFields,
    columnChoices,
  );
  const step = createStack(fileForm);
  let answers = {};

  /** A browser cannot read a file that has changed since it was chosen, so every request sends one copy. */
  async function readFile(formData) {
    const file = formData.get("file");
    const content = await file.arrayBuffer().catch(() => {
      fileForm.elements.file.value = "";
      throw new Error(translate("The file has changed or cannot be read. Choose it again."));
    });
    return showPreview(new Blob([content]), { ...buildQuery(formData), ...answers });
  }

  /** Add the fields that answer a refusal to the current form. */
  function askQuestions({ code, parameters }) {
    if (code === "missing_column" && !columnChoices.hasChildNodes()) {
      const columns = parameters.columns.map((name) => ({ name }));
      setChildren(columnChoices, createColumnChoices(columnFields, columns, answers));
    } else if (code === "plans_differ") {
      const onchange = (event) => (answers.copy_plan_from = event.target.value);
      const select = createSelect(
        { onchange, required: true },
        ["", ...parameters.herd_ids].map((id) => [id, id]),
      );
      setChildren(planChoice, createField(translate("New herds follow the plan of"), select));
      step.querySelector(".form-footer").before(planChoice);
    }
  }

  async function showPreview(file, choices, warning) {
    const query = { ...choices, copy_plan_from: answers.copy_plan_from };
    const preview = await context.api.uploadFile(path, file, { query: { ...query, dry_run: true } }).catch((error) => {
      askQuestions(error);
      throw error;
    });
    if (!step.isConnected) return;
    const nextQuery = { ...query };
    const isOutdated = () => JSON.stringify(nextQuery) !== JSON.stringify(query);
    const { items, fields, approvals, saveLabel } = createReview(preview, nextQuery);
    const form = createForm(
      {
        submitLabel: saveLabel,
        secondaryButton: createButton(translate("Other file"), showFileForm),
        onSubmit: (_, saveOnce) =>
          isOutdated() ? showPreview(file, nextQuery) : saveFile(saveOnce, file, query, preview),
      },
      warning && createWarning(warning),
      createRiskReview(context, preview.warnings),
      createElement("strong", { role: "status" }, formatCounts(items)),
      preview.file_notes.map((note) => createWarning(describeNote(note))),
      fields,
      createIgnoredColumnsHint(preview.columns),
      createColumnChoices(columnFields, preview.columns, nextQuery),
      approvals,
    );
    form.addEventListener("change", () => {
      form.noValidate = isOutdated();
      form.querySelector("[type=submit]").textContent = isOutdated()
        ? translate("Update preview")
        : saveLabel;
      updateSubmitButton(form);
    });
    showStep(step, form);
  }

  async function saveFile(saveOnce, file, query, { digest }) {
    const saveQuery = { ...query, ...definition.saveQuery, expected_changes: digest };
    try {
      await saveOnce(context.api, { path, file, query: saveQuery }, title);
    } catch (error) {
      if (error.code !== "import_changed") throw error;
      return showPreview(file, query, translate("The ranch changed meanwhile. Check this new preview."));
    }
    await context.store.refresh();
    if (step.isConnected) context.navigate(tab);
  }

  function showFileForm() {
    context.map.showOverlay([]);
    showStep(step, fileForm);
  }

  return { element: createStack(createViewHeader(title, context.buildLink(tab)), step) };
}

function formatCounts(items) {
  const countItems = (status) => items.filter((item) => item.status === status).length;
  const entries = Object.entries(STATUS_LABELS).map(([status, label]) => [label, countItems(status)]);
  return joinDetails(...entries.map(([label, count]) => count && `${label}: ${formatNumber(count)}`));
}

function createIgnoredColumnsHint(columns) {
  const names = columns.filter(({ field }) => !field).map(({ name }) => name);
  return names.length > 0 && createHint(translate("Ignored columns: {names}", { names: names.join(", ") }));
}

function createColumnChoices(columnFields, columns, query) {
  if (!columns.length) return null;
  const options = [["", translate("No column")], ...columns.map(({ name }) => [name, name])];
  return columnFields.map(([parameter, field, label]) => {
    const onchange = (event) => (query[parameter] = event.target.value);
    const selectedName = columns.find((column) => column.field === field)?.name;
    return createField(label, createSelect({ onchange }, options, selectedName));
  });
}

/** A list that starts with the items that need the most attention, and grows on request. */
export function createItemList(items, createItemRow) {
  const statuses = Object.keys(STATUS_LABELS);
  const sorted = items.toSorted(
    (left, right) =>
      statuses.indexOf(left.status) - statuses.indexOf(right.status) ||
      right.notes.length - left.notes.length,
  );
  const list = createList([]);
  const button = createButton(translate("Show more"), appendPage);

  function appendPage() {
    const page = sorted.slice(list.childElementCount, list.childElementCount + PAGE_SIZE);
    list.append(...createList(page.map(createItemRow)).children);
    if (list.childElementCount === sorted.length) button.remove();
  }

  const element = createStack(list, button);
  appendPage();
  return element;
}

/** Add `number` to, or remove it from, the comma-separated list in `query[parameter]`. */
export function setListed(query, parameter, number, isListed) {
  const numbers = new Set(query[parameter]?.split(",").map(Number));
  numbers[isListed ? "add" : "delete"](number);
  query[parameter] = [...numbers].join(",") || undefined;
}
