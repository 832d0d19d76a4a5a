// All animals of the ranch, with search and filters.

import {
  createButtonRow,
  createEmptyState,
  createHint,
  createLinkButton,
  createList,
  createRow,
  createSection,
  createStack,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { compareText, formatAge, formatCount, formatNumber, joinDetails, normalizeText } from "../format.js";
import { createDownloadButton } from "../dialogs.js";
import { createField } from "../forms.js";
import {
  CONTAINMENT_LABELS,
  STATUS_LABELS,
  describeCause,
  getAnimalName,
  isUnconfirmed,
  needsVisit,
} from "../status.js";
import { createSymbol, getAnimalSymbol } from "../symbols.js";

const MAX_ROW_COUNT = 150;
const FILTERS = new Map([
  ["all", { label: "All", matches: () => true }],
  ["find", { label: "To find", matches: needsVisit }],
  ["unconfirmed", { label: "Unconfirmed", matches: isUnconfirmed }],
  [
    "outside",
    { label: "Outside", matches: ({ containment }) => ["not_entered", "escaped"].includes(containment) },
  ],
]);

export function createAnimalsView(context, filterName) {
  const { api, store, map, buildLink } = context;
  map.fitRanch();
  const activeFilter = FILTERS.get(filterName) ?? FILTERS.get("all");
  const searchInput = createElement("input", { type: "search", oninput: update });
  const results = createStack();

  function update() {
    const query = normalizeText(searchInput.value);
    const matchesQuery = (collar) =>
      [collar.animal_id, collar.dev_eui, collar.herd_id].some((text) =>
        normalizeText(text ?? "").includes(query),
      );
    const collars = store.state.collars.filter(activeFilter.matches).filter(matchesQuery);
    const section = createSection(formatCount(collars.length, "animal"), createAnimalList(context, collars));
    patchChildren(results, collars.length ? section : createEmptyState("No animals match."));
  }

  const filterLinks = [...FILTERS].map(([name, filter]) =>
    createElement(
      "a",
      { href: buildLink("animals", name), "aria-current": filter === activeFilter && "true" },
      filter.label,
    ),
  );
  const element = createStack(
    createElement("nav.filters", { "aria-label": "Filter" }, filterLinks),
    createField("Search by ear tag, DevEUI or herd", searchInput),
    createButtonRow(
      createLinkButton("Import collars", buildLink("collar-import")),
      createDownloadButton(
        "Export CSV",
        api,
        ["exports", "status.csv"],
        `${store.state.ranch.id}-status.csv`,
      ),
    ),
    results,
  );
  return { element, update };
}

/** List collars, those that need a visit first. */
export function createAnimalList({ store, buildLink }, collars) {
  const sorted = collars.toSorted(
    (left, right) =>
      needsVisit(right) - needsVisit(left) || compareText(getAnimalName(left), getAnimalName(right)),
  );
  const rows = sorted.slice(0, MAX_ROW_COUNT).map((collar) =>
    createRow({
      href: buildLink("animal", collar.dev_eui),
      leading: createSymbol(getAnimalSymbol(collar)),
      title: getAnimalName(collar),
      details: [
        describeCause(collar) ?? STATUS_LABELS[collar.status],
        joinDetails(collar.herd_id, CONTAINMENT_LABELS[collar.containment]),
      ],
      trailing: createElement(
        "span.detail.row-value",
        {},
        `Heard ${formatAge(collar.last_contact_at, store.state.ranch)}`,
      ),
    }),
  );
  const omittedCount = collars.length - rows.length;
  return [
    createList(rows),
    omittedCount > 0 &&
      createHint(`${formatNumber(omittedCount)} more. Search under Animals, or export the list.`),
  ];
}
