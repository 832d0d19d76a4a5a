// Each paddock's rest and grazing, and one paddock's records, with a map of where the animals were.

import {
  createButton,
  createButtonRow,
  createEmptyState,
  createFacts,
  createHint,
  createList,
  createNotFoundView,
  createPlaceholder,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { downloadFile } from "../../dialogs.js";
import { patchChildren } from "../../dom.js";
import {
  compareText,
  formatAnimalCount,
  formatArea,
  formatDateTime,
  formatDuration,
  formatNames,
  formatNumber,
  joinDetails,
} from "../../format.js";
import { translate } from "../../i18n.js";
import { createDensityLegend, showDensity } from "./density.js";
import { Period } from "./period.js";

const DEFAULT_DAY_COUNT = 365;
const MAX_LISTED_RECORD_COUNT = 100;
const DAY_S = 86_400;

export function createGrazingView(context, paddockId) {
  const { store, map, signal, buildLink } = context;
  const filter = { paddock_id: paddockId };
  const period = new Period(context, DEFAULT_DAY_COUNT);
  const summaryPoller = period.startPoller(["grazing-summary"]);
  const mapPoller = period.startPoller(["grazing-map"], filter);
  const recordPoller = paddockId && period.startPoller(["grazing-records"], filter);
  const [header, details] = [createStack(), createStack()];
  let isMapFitted = false;
  let shownCells = null;
  map.hidePresent(signal);
  signal.addEventListener("abort", () => showDensity(map, null));

  function createCsvButton(label, name, query) {
    const filename = `${store.state.ranch.id}-${name}`;
    return createButton(label, () => downloadFile(context.api, [name], filename, { ...query, ...period.query }));
  }

  function update() {
    const summary = summaryPoller.data;
    const items = summary?.items.filter((item) => !paddockId || item.paddock_id === paddockId) ?? [];
    const paddock = paddockId && items[0];
    const title = paddock ? getPaddockName(paddock) : translate("Grazing");
    patchChildren(header, createViewHeader(title, buildLink(paddockId ? "grazing" : "paddocks")));
    if (mapPoller.data !== shownCells) showDensity(map, (shownCells = mapPoller.data));
    if (!summary) return patchChildren(details, createPlaceholder(summaryPoller));
    if (paddockId && !paddock) return patchChildren(details, createNotFoundView().element);
    const outlined = items.filter((item) => paddock || !item.is_on_map);
    map.showOverlay(outlined.map(({ geometry }) => ({ geometry, style: "reference" })));
    if (!isMapFitted) map.fitGeometries(items.map((item) => item.geometry));
    isMapFitted = true;
    const { ranch } = store.state;
    patchChildren(
      details,
      createCaveats(ranch, summary, items),
      paddock ? [createPaddockFacts(paddock), createRecordSection(ranch, recordPoller)] : createPaddockList(context, summary),
      createSection(translate("Where the animals were"), createDensityLegend(ranch, mapPoller)),
      createSection(
        translate("Download as CSV"),
        createButtonRow(
          createCsvButton(translate("Periods"), "grazing-records.csv", filter),
          !paddock && createCsvButton(translate("Totals"), "grazing-summary.csv"),
          createCsvButton(translate("Map"), "grazing-map.csv", filter),
        ),
      ),
    );
  }

  return { element: createStack(header, period.element, details), update };
}

const formatDays = (dayCount) => formatDuration(dayCount * DAY_S);

function formatStocking({ animal_days_per_ha: value }) {
  return translate("{value} animal-days/ha", { value: formatNumber(value, value < 10 ? 2 : 0) });
}

function getPaddockName({ paddock_name: name, area_ha: areaHa }) {
  return name ?? joinDetails(translate("Drawn fence"), formatArea(areaHa));
}

function describeRest({ animal_count: animalCount, rest_days: restDays }) {
  if (animalCount) return translate("In use: {animals}", { animals: formatAnimalCount(animalCount) });
  if (restDays === 0) return translate("In use, as part of a larger fence");
  if (restDays === null) return translate("No grazing on record");
  return translate("Rested for {duration}", { duration: formatDays(restDays) });
}

function createCaveats(ranch, summary, items) {
  const time = summary.known_since && formatDateTime(summary.known_since, ranch);
  return [
    time && createWarning(translate("The server has no record from before {time}.", { time })),
    items.some((item) => item.is_uncertain) &&
      createWarning(translate("The server was restored from a backup, so moves can be missing from this period.")),
  ];
}

/** The longest rest is first. */
function createPaddockList({ buildLink }, { items, unfenced_animal_days: unfencedDays }) {
  const compareItems = (left, right) =>
    (right.rest_days ?? -1) - (left.rest_days ?? -1) || compareText(getPaddockName(left), getPaddockName(right));
  const rows = items.toSorted(compareItems).map((item) =>
    createRow({
      href: buildLink("grazing", item.paddock_id),
      title: getPaddockName(item),
      details: [describeRest(item)],
      trailing: item.period_count > 0 && createRowValue(formatStocking(item)),
    }),
  );
  const value = formatNumber(unfencedDays);
  return [
    rows.length ? createList(rows) : createEmptyState(translate("No herd had a fence in this period.")),
    unfencedDays >= 1 && createHint(translate("Animal-days with no fence, which count for no paddock: {value}", { value })),
  ];
}

function createPaddockFacts(paddock) {
  const wasGrazed = paddock.period_count > 0;
  return createFacts(
    [translate("Rest"), describeRest(paddock)],
    [translate("Area"), formatArea(paddock.area_ha)],
    [translate("Grazed for"), wasGrazed && formatDays(paddock.grazed_days)],
    [translate("Stocking"), wasGrazed && formatStocking(paddock)],
    [translate("Herds"), wasGrazed && formatNames(paddock.herd_ids)],
  );
}

function createRecordSection(ranch, poller) {
  if (!poller.data) return createPlaceholder(poller);
  const { items } = poller.data;
  const rows = items.slice(-MAX_LISTED_RECORD_COUNT).reverse().map((item) => createRecordRow(ranch, item));
  const omittedCount = items.length - rows.length;
  return (
    rows.length > 0 &&
    createSection(
      translate("Periods"),
      createList(rows),
      omittedCount > 0 && createHint(translate("Earlier periods, which the CSV file has: {count}", { count: omittedCount })),
    )
  );
}

function createRecordRow(ranch, item) {
  const [time, end] = [item.started_at, item.ended_at].map((each) => each && formatDateTime(each, ranch));
  return createRow({
    title: joinDetails(item.herd_id, formatAnimalCount(item.animal_count)),
    details: [
      end ? `${time} – ${end}` : translate("From {time}", { time }),
      joinDetails(
        formatStocking(item),
        item.rest_days > 0 && translate("after {duration} of rest", { duration: formatDays(item.rest_days) }),
      ),
    ],
  });
}
