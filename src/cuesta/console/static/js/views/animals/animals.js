// The ranch's animals, with search and filters. Selected animals can change herd or form a new one.

import {
  createButton,
  createButtonRow,
  createEmptyState,
  createLinkButton,
  createList,
  createRow,
  createSection,
  createStack,
} from "../../components.js";
import { createDownloadButton } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatAnimalCount, joinDetails, matchesSearch } from "../../format.js";
import { createFieldRow, createSearchInput, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { locateCollar } from "../../map/coordinates.js";
import { getViewState, saveViewState } from "../../router.js";
import { getAnimalName } from "../../status.js";
import { promptForHerd } from "./animal-actions.js";
import { createAnimalList, PAGE_ROW_COUNT } from "./animal-list.js";

const MAX_HIGHLIGHT_COUNT = 300;
const MAX_RETIRED_COUNT = 20;
const RETIRED_POLL_INTERVAL_MS = 60_000;
const FILTERS = new Map([
  ["all", { label: translate("All"), matches: () => true }],
  ["find", { label: translate("To find"), matches: (collar) => collar.needs_attention }],
  ["waiting", { label: translate("Waiting"), matches: (collar) => !collar.has_due_fence }],
  ["previous", { label: translate("Old fence"), matches: (collar) => collar.animal_state === "previous" }],
  [
    "outside",
    {
      label: translate("Outside"),
      matches: ({ containment }) => ["not_entered", "escaped"].includes(containment),
    },
  ],
]);

export function createAnimalsView(context, filterName, herdId) {
  const { store, map } = context;
  const searchInput = createSearchInput(translate("Ear tag or collar"), searchAnimals);
  const retiredPoller = context.startPoller(loadRetiredAnimals, RETIRED_POLL_INTERVAL_MS);
  const herdOptions = [["", translate("All herds")], ...store.state.herds.map(({ id }) => [id, id])];
  const herdSelect = createSelect(
    { "aria-label": translate("Herd"), onchange: selectHerd },
    herdOptions,
    getViewState().herdId ?? herdId,
  );
  const content = createStack();
  let activeFilter = FILTERS.get(getViewState().filterName ?? filterName) ?? FILTERS.get("all");
  let rowCount = PAGE_ROW_COUNT;
  let selectedDevEuis = null; // A Set while the user selects.
  const selection = { has: (collar) => selectedDevEuis.has(collar.dev_eui), toggle: toggleAnimal };

  async function loadRetiredAnimals() {
    const search = searchInput.value.trim();
    if (!search) return [];
    return (await context.api.get(["former-animals"], { search, limit: MAX_RETIRED_COUNT })).items;
  }

  function searchAnimals() {
    update();
    retiredPoller.refresh();
  }

  function fitMap() {
    const herd = store.findHerd(herdSelect.value);
    if (herd) map.fitHerd(herd);
    else map.fitRanch();
  }

  function selectHerd() {
    saveViewState({ herdId: herdSelect.value });
    fitMap();
    update();
  }

  function selectFilter(name) {
    saveViewState({ filterName: name });
    activeFilter = FILTERS.get(name);
    update();
  }

  function showMore() {
    rowCount *= 2;
    update();
  }

  function setSelection(devEuis) {
    selectedDevEuis = devEuis && new Set(devEuis);
    update();
  }

  function toggleAnimal({ dev_eui: devEui }) {
    if (!selectedDevEuis) return location.assign(context.buildLink("animal", devEui));
    if (!selectedDevEuis.delete(devEui)) selectedDevEuis.add(devEui);
    update();
  }

  function createSelectionButton(collars) {
    if (!selectedDevEuis) return createButton(translate("Select"), () => setSelection([]));
    const devEuis = [...selectedDevEuis, ...collars.map((collar) => collar.dev_eui)];
    return createButton(translate("Select all"), () => setSelection(devEuis));
  }

  function update() {
    const collars = store.state.collars
      .filter((collar) => activeFilter.matches(collar) && ["", collar.herd_id].includes(herdSelect.value))
      .filter((collar) => matchesSearch(searchInput.value, collar.animal_id, collar.dev_eui, collar.herd_id));
    const retired = retiredPoller.data ?? [];
    const selected = selectedDevEuis ? store.state.collars.filter(selection.has) : [];
    map.showOverlay(
      selected
        .slice(0, MAX_HIGHLIGHT_COUNT)
        .map((collar) => ({ geometry: locateCollar(collar), style: "highlight" })),
    );
    patchChildren(
      content,
      createFilterButtons(activeFilter, selectFilter),
      createElement(
        "div.card-header",
        {},
        createElement("h2.section-title", {}, formatAnimalCount(collars.length)),
        context.canEdit && createSelectionButton(collars),
      ),
      collars.length
        ? createAnimalList(context, collars, { selection: selectedDevEuis && selection, rowCount, showMore })
        : !retired.length && createNoMatchNotice(context, searchInput.value.trim()),
      retired.length > 0 && createRetiredSection(context, retired),
      selectedDevEuis
        ? createSelectionFooter(context, selected, () => setSelection(null))
        : createFileActions(context),
    );
  }

  fitMap();
  return {
    element: createStack(createFieldRow(searchInput, herdSelect), content),
    update,
    onAnimalTap: toggleAnimal,
  };
}

function createFilterButtons(activeFilter, onSelect) {
  const buttons = [...FILTERS].map(([name, filter]) =>
    createElement(
      "button",
      { "aria-pressed": String(filter === activeFilter), onclick: () => onSelect(name) },
      filter.label,
    ),
  );
  return createElement("div.filters", {}, buttons);
}

function createRetiredSection({ buildLink }, animals) {
  const rows = animals.map((animal) =>
    createRow({
      href: buildLink("animal-history", getAnimalName(animal)),
      title: getAnimalName(animal),
      details: [joinDetails(animal.herd_id, animal.dev_eui)],
    }),
  );
  return createSection(translate("No longer collared"), createList(rows));
}

/** An animal that has left the ranch is in no list, but it has a history. */
function createNoMatchNotice({ buildLink }, name) {
  return [
    createEmptyState(translate("No animals match.")),
    name !== "" &&
      createLinkButton(translate("History of {name}", { name }), buildLink("animal-history", name)),
  ];
}

function createSelectionFooter(context, collars, onFinished) {
  const label = translate("Change herd or split ({count})", { count: collars.length });
  const buttons = createButtonRow(
    createButton(translate("Cancel"), onFinished),
    collars.length > 0 && createButton(label, () => promptForHerd(context, collars, onFinished), "primary"),
  );
  return createElement("div.form-footer", {}, buttons);
}

function createFileActions({ api, store, buildLink, canEdit }) {
  return createButtonRow(
    canEdit && createLinkButton(translate("Import collars"), buildLink("collar-import")),
    createDownloadButton(
      translate("Export {format}", { format: "CSV" }),
      api,
      ["exports", "status.csv"],
      `${store.state.ranch.id}-status.csv`,
    ),
  );
}
