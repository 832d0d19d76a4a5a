// The cues and pulses of the ranch, of a herd or of an animal.

import {
  createButton,
  createEmptyState,
  createFacts,
  createHint,
  createList,
  createNotice,
  createPlaceholder,
  createRow,
  createSection,
  createStack,
  createViewHeader,
} from "../../components.js";
import { downloadFile } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import {
  addDays,
  convertToLocalTime,
  formatDay,
  formatDuration,
  formatNumber,
  formatPercent,
  joinDetails,
} from "../../format.js";
import { createFieldRow, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { getAnimalName } from "../../status.js";
import { createIcon } from "../../symbols.js";
import { createAnimalList } from "../animals/animal-list.js";
import { createStimulusChart } from "./chart.js";

const POLL_INTERVAL_MS = 30_000;
const DAY_COUNTS = [7, 30, 90, 365];
const DEFAULT_DAY_COUNT = 30;
const MAX_ANIMAL_COUNT = 50;
const MIN_SHOWN_UNKNOWN_S = 3600; // A collar reports its cues once an hour.
const LEARNING_NOTICES = {
  learned: ["good", translate("The fence has been learned")],
  learning: ["waiting", translate("The fence is being learned")],
  not_learning: ["bad", translate("The fence is not being learned")],
};

/** Without `herdId`, the view starts with all herds. */
export function createWelfareView(context, herdId) {
  const { store, buildLink } = context;
  const herdOptions = [["", translate("All herds")], ...store.state.herds.map(({ id }) => [id, id])];
  const herdSelect = createSelect({ "aria-label": translate("Herd") }, herdOptions, herdId);

  function renderDetails({ animals, has_more_animals: hasMore, items }) {
    const createAnimalRow = (animal) =>
      createRow({
        href: buildLink("animal-welfare", getAnimalName(animal)),
        title: getAnimalName(animal),
        details: [joinDetails(animal.herd_id, describeCounts(animal))],
        trailing: createIcon("forward"),
      });
    return [
      createSection(
        translate("Animals, most pulses first"),
        createList(animals.map(createAnimalRow)),
        hasMore && createHint(translate("The download has all the animals.")),
      ),
      createElement("details.card", {}, createElement("summary", {}, translate("Each day")), createDayList(items)),
    ];
  }

  return createRecordView(context, {
    header: createViewHeader(translate("Welfare"), herdId ? buildLink("herd", herdId) : buildLink("more")),
    subjectSelect: herdSelect,
    getSubject: () => ({ herd_id: herdSelect.value || null }),
    includesCollar: (collar) => !herdSelect.value || collar.herd_id === herdSelect.value,
    renderDetails,
  });
}

/** `name` is an ear tag, which follows the animal across collars, or a DevEUI. */
export function createAnimalWelfareView(context, name) {
  const { store, buildLink } = context;
  const includesCollar = (collar) => [collar.animal_id, collar.dev_eui].includes(name);
  const collar = store.state.collars.find(includesCollar);
  return createRecordView(context, {
    header: createViewHeader(
      translate("Welfare of {name}", { name }),
      collar ? buildLink("animal", collar.dev_eui) : buildLink("welfare"),
    ),
    getSubject: () => ({ animal: name }),
    includesCollar,
    renderDetails: ({ items }) => createSection(translate("Each day"), createDayList(items)),
  });
}

function createRecordView(context, { header, subjectSelect, getSubject, includesCollar, renderDetails }) {
  const { api, store } = context;
  const periodOptions = DAY_COUNTS.map((count) => [count, translate("{count} day|{count} days", { count })]);
  const periodSelect = createSelect({ "aria-label": translate("Period") }, periodOptions, DEFAULT_DAY_COUNT);
  const controls = createFieldRow(subjectSelect, periodSelect);
  const poller = context.startPoller(
    () => api.get(["stimuli"], { ...buildQuery(), limit: MAX_ANIMAL_COUNT }),
    POLL_INTERVAL_MS,
  );
  const content = createStack();
  controls.addEventListener("change", () => poller.reset());

  function buildQuery() {
    const { ranch } = store.state;
    const from = addDays(convertToLocalTime(ranch.time, ranch), 1 - periodSelect.value).slice(0, 10);
    return { ...getSubject(), from };
  }

  function renderRecord(record) {
    if (!record.items.length) return createEmptyState(translate("No collar was worn in this period."));
    const { total, learning } = record;
    const hasCounts = total.cue_count !== null;
    const download = () => downloadFile(api, ["exports", "stimuli.csv"], "stimuli.csv", buildQuery());
    const formatTotal = (count) => (hasCounts ? formatNumber(count) : describeCounts(total));
    return [
      learning && createLearningNotice(learning),
      hasCounts && createStimulusChart(record.items),
      createFacts(
        [translate("Cues"), formatTotal(total.cue_count)],
        [translate("Pulses"), formatTotal(total.pulse_count)],
      ),
      !total.is_reported && createHint(translate("Collars with older firmware do not count cues and pulses.")),
      createButton(translate("Download as CSV"), download),
      renderDetails(record),
    ];
  }

  function update() {
    const needsHelp = (collar) => (collar.is_motionless || collar.is_pulse_limit_reached) && includesCollar(collar);
    const collars = store.state.collars.filter(needsHelp);
    patchChildren(
      content,
      createStack(collars.length > 0 && createSection(translate("To find now"), createAnimalList(context, collars))),
      poller.data && !poller.error ? renderRecord(poller.data) : createPlaceholder(poller),
    );
  }

  return { element: createStack(header, controls, content), update };
}

function createLearningNotice({ state, first_pulse_ratio: firstRatio, latest_pulse_ratio: latestRatio }) {
  const detail = translate("A pulse followed {first} of the cues at first, and {latest} lately.", {
    first: formatPercent(firstRatio),
    latest: formatPercent(latestRatio),
  });
  return createNotice(...LEARNING_NOTICES[state], detail);
}

function createDayList(days) {
  const createDayRow = (day) =>
    createRow({ title: formatDay(day.date), details: [describeCounts(day), describeCoverage(day)] });
  return createList(days.toReversed().map(createDayRow));
}

function describeCounts({ cue_count: cueCount, pulse_count: pulseCount, is_reported: isReported }) {
  if (cueCount === null) return isReported ? translate("Unknown") : translate("Not reported");
  return joinDetails(
    translate("{count} cue|{count} cues", { count: cueCount }),
    translate("{count} pulse|{count} pulses", { count: pulseCount }),
  );
}

function describeCoverage({ animal_count: count, counted_animal_count: counted, unknown_s: unknownS }) {
  if (!counted) return null;
  if (count > 1) return translate("Counted for {counted} of {count} animals", { counted, count });
  return unknownS > MIN_SHOWN_UNKNOWN_S && translate("{duration} not covered", { duration: formatDuration(unknownS) });
}
