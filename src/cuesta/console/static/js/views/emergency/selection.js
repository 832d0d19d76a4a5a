// Selects herds by a drawn area, a file or their ranches, previews them, and releases them. With an id in its
// route, it extends that release.

import {
  createButton,
  createHint,
  createNotice,
  createParagraph,
  createSection,
  createStack,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { createElement, patchChildren, setChildren } from "../../dom.js";
import { distinguishNames, formatArea, matchesSearch } from "../../format.js";
import {
  createChoice,
  createField,
  createForm,
  createInputField,
  createNameField,
  createSelect,
  showFieldIf,
  showStep,
} from "../../forms.js";
import { translate } from "../../i18n.js";
import { ShapeEditor } from "../../map/shape-editor.js";
import { describeError } from "../../problems.js";
import {
  createHerdRow,
  createLimitedList,
  createWarningNotices,
  describeTotals,
  listAreaShapes,
  listMarkers,
  MAX_ROW_COUNT,
} from "./texts.js";

const SOURCES = [
  ["drawing", translate("An area that I draw")],
  ["file", translate("An area in a map file")],
  ["ranches", translate("Whole ranches")],
];
const REASONS = {
  fence: translate("Its fence touches the area"),
  animals: translate("Its animals were seen in the area"),
};

export function createSelectionView(context, releaseId) {
  const { api, map, signal, buildLink, navigate } = context;
  const path = releaseId ? ["releases", releaseId, "extend"] : ["releases"];
  const title = releaseId ? translate("Extend the release") : translate("Emergency release");
  const editor = new ShapeEditor(map, Infinity, signal);
  const ranchChoice = createRanchChoice(api);
  const step = createStack();
  let earlierShapes = [];

  const source = createSelect({ name: "source" }, SOURCES);
  const fileField = createInputField(translate("File"), { type: "file", name: "file" });
  showFieldIf(fileField, source, (value) => value === "file");
  showFieldIf(ranchChoice.element, source, (value) => value === "ranches");
  source.addEventListener("change", () => {
    editor.setHidden(source.value !== "drawing");
    if (source.value === "ranches") ranchChoice.loadRanches();
  });
  const form = createForm(
    { submitLabel: translate("Show the herds"), onSubmit: showPreview },
    createField(translate("Select herds by"), source),
    editor.element,
    fileField,
    ranchChoice.element,
    !releaseId && createNameField(translate("Name that farmers see"), { value: translate("Emergency") }),
  );

  async function readTarget(formData) {
    if (source.value === "drawing") return { geometry: editor.finish() };
    if (source.value === "ranches") return { ranch_ids: ranchChoice.getIds() };
    const file = formData.get("file");
    const area = await api.uploadFile(["imports", "release-area"], file, { query: { filename: file.name } });
    return { geometry: area.geometry, noteCount: area.notes.length };
  }

  async function showPreview(formData) {
    try {
      const { noteCount, ...target } = await readTarget(formData);
      const body = { ...target, name: formData.get("name")?.trim() };
      const preview = await map.markErrors(api.send("POST", path, body, { query: { dry_run: true } }));
      editor.setHidden(true);
      showShapes(preview);
      showStep(step, createReviewForm(body, preview, noteCount));
    } catch (error) {
      throw new Error(describeAreaError(error));
    }
  }

  function showShapes(preview) {
    const shapes = [...listMarkers(preview.herds, () => "herd_waiting"), ...listAreaShapes(preview.geometry)];
    map.showOverlay([...listMarkers(preview.unlocated_herds, () => "herd_unlocated"), ...shapes]);
    map.fitGeometries(shapes.map((shape) => shape.geometry));
  }

  function showForm() {
    map.showOverlay(earlierShapes);
    editor.setHidden(source.value !== "drawing");
    setChildren(step, form);
  }

  // The server selects the herds again, so a herd that has entered the area since the preview is released too.
  function createReviewForm(body, preview, noteCount) {
    async function releaseHerds(formData, saveOnce) {
      const herds = formData.getAll("herd").map((index) => preview.unlocated_herds[index]);
      const names = herds.map(({ ranch_id, herd_id }) => ({ ranch_id, herd_id }));
      const release = await saveOnce(api, { path, body: { ...body, herds: names } }, title);
      navigate("emergency", release.id);
    }
    const createSelectedRow = (herd) =>
      createHerdRow(context, herd, { tone: "waiting", detail: REASONS[herd.reason], isLink: false });
    return createForm(
      {
        submitLabel: translate("Release these herds"),
        variant: "danger",
        secondaryButton: createButton(translate("Go back"), showForm),
        onSubmit: releaseHerds,
      },
      createNotice("bad", describeTotals(preview), preview.area_ha && formatArea(preview.area_ha)),
      noteCount > 0 && createWarning(translate("Parts of the file were repaired or left out. Check the map.")),
      createWarningNotices(preview),
      createParagraph(translate("Their fences are removed and their plans are suspended. Other herds keep theirs.")),
      preview.herds.length > 0 && createLimitedList(preview.herds, createSelectedRow),
      preview.unlocated_herds.length > 0 && createUnlocatedChoices(context, preview.unlocated_herds),
    );
  }

  async function showEarlierArea() {
    const release = await api.get(["releases", releaseId]).catch(() => null);
    if (signal.aborted || !form.isConnected) return;
    earlierShapes = listAreaShapes(release?.geometry);
    map.showOverlay(earlierShapes);
    if (!editor.isModified) map.fitGeometries(earlierShapes.map((shape) => shape.geometry));
  }

  editor.start();
  showForm();
  if (releaseId) showEarlierArea();
  return {
    element: createStack(createViewHeader(title, buildLink("emergency", ...(releaseId ? [releaseId] : []))), step),
    hasUnsavedChanges: () => editor.isModified,
  };
}

function describeAreaError(error) {
  if (error.code === "too_wide") return translate("The area is over 500 km across. Nothing was released.");
  if (error.code === "too_many_corners") return translate("It has too many corners.");
  return describeError(error);
}

function createUnlocatedChoices({ store }, herds) {
  const choices = herds
    .slice(0, MAX_ROW_COUNT)
    .map((herd, index) =>
      createChoice({ type: "checkbox", name: "herd", value: index }, herd.herd_id, store.getRanchName(herd.ranch_id)),
    );
  const count = herds.length - choices.length;
  return createSection(
    translate("Position unknown"),
    createHint(translate("Tick the herds to release as well.")),
    createElement("div.choices", {}, choices),
    count > 0 && createHint(translate("{count} more", { count })),
  );
}

/** A searchable list of checkboxes. A ticked ranch stays listed whatever the search. */
function createRanchChoice(api) {
  const selectedIds = new Set();
  const list = createElement("div.choices");
  const label = translate("Search ranches");
  const search = createElement("input", { type: "search", placeholder: label, "aria-label": label, oninput: update });
  const status = createHint();
  let ranches = null;

  function update() {
    const getTitle = distinguishNames(ranches ?? []);
    const matches = (ranches ?? []).filter((ranch) => matchesSearch(search.value, ranch.name, ranch.id));
    const shown = new Set(matches.slice(0, MAX_ROW_COUNT));
    const choices = (ranches ?? [])
      .filter((ranch) => shown.has(ranch) || selectedIds.has(ranch.id))
      .map((ranch) => {
        const onchange = ({ target }) => (target.checked ? selectedIds.add(ranch.id) : selectedIds.delete(ranch.id));
        return createChoice({ type: "checkbox", checked: selectedIds.has(ranch.id), onchange }, getTitle(ranch));
      });
    patchChildren(list, choices);
    const count = matches.length - shown.size;
    setChildren(status, count > 0 && translate("{count} more", { count }));
  }

  async function loadRanches() {
    setChildren(status, translate("Loading…"));
    try {
      ranches ??= await api.listAll(["ranches"]);
      update();
    } catch (error) {
      setChildren(status, describeError(error));
    }
  }

  function getIds() {
    if (!selectedIds.size) throw new Error(translate("Tick at least one ranch."));
    return [...selectedIds];
  }

  return { element: createStack(search, list, status), loadRanches, getIds };
}
