// An animal's fences, herds, collars, escapes and other incidents, read from its proof.

import {
  createButton,
  createEmptyState,
  createList,
  createPlaceholder,
  createRow,
  createStack,
  createToneIcon,
  createViewHeader,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { formatPosition } from "../../map/position.js";
import { getAuthorName } from "../../roles.js";
import { getAnimalName, getFenceName } from "../../status.js";
import { createProofCard } from "../proof-card.js";

const POLL_INTERVAL_MS = 5_000;
const MINUTE_MS = 60_000;
const INITIAL_DAY_COUNT = 30;
const MAX_DAY_COUNT = 1_920;
const INCIDENT_TITLES = {
  escaped: translate("Outside its fence"),
  unfenced: translate("No fence was enforced"),
  silent: translate("No reports arrived"),
  unknown: translate("Unknown: no report covers this time"),
  unrecorded: translate("Records are incomplete after an outage or a restore"),
  unknown_fence: translate("Possibly a fence whose record was lost"),
};

/** `name` is an ear tag or a DevEUI. */
export function createAnimalHistoryView(context, name) {
  const { api, store, buildLink } = context;
  const subject = { animal_id: name };
  const content = createStack();
  let dayCount = INITIAL_DAY_COUNT;
  const poller = context.startPoller(loadProof, POLL_INTERVAL_MS);

  function loadProof() {
    const start = new Date(Date.parse(store.state.time) - dayCount * 86_400_000).toISOString();
    return api.get(["proof"], { ...subject, start });
  }

  function showOlderFences() {
    dayCount *= 4;
    poller.refresh();
  }

  function update() {
    if (poller.error?.code === "not_found")
      return patchChildren(content, createEmptyState(translate("This ranch has no record of that animal.")));
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const entries = listEntries(poller.data.statement, store.state.ranch);
    entries.sort((left, right) => Date.parse(right.time) - Date.parse(left.time));
    patchChildren(
      content,
      entries.length
        ? createList(entries.map(createRow))
        : createEmptyState(translate("Nothing has changed yet.")),
      dayCount < MAX_DAY_COUNT && createButton(translate("Show older"), showOlderFences),
    );
  }

  const collar = store.state.collars.find((candidate) => getAnimalName(candidate) === name);
  const header = createViewHeader(
    translate("History of {name}", { name }),
    collar ? buildLink("animal", collar.dev_eui) : buildLink("animals"),
  );
  return { element: createStack(header, createProofCard(context, name, subject), content), update };
}

function listEntries(statement, ranch) {
  const formatTime = (time) => formatDateTime(time, ranch);
  const formatPeriod = (start, end) => `${formatTime(start)} – ${end ? formatTime(end) : translate("Now")}`;
  const fenceEntries = statement.edits.flatMap((edit) =>
    mergeAssignments(edit.assignments).map((assignment) => {
      const { due_from: dueFrom, due_until: dueUntil, possible_from: possibleFrom, receipts } = assignment;
      const [time, end] = [dueFrom ?? possibleFrom, findFenceEnd(assignment, statement.periods)];
      const isKeptLonger = dueUntil && (!end || Date.parse(end) - Date.parse(dueUntil) >= MINUTE_MS);
      const receipt = receipts.find(({ kind }) => kind === "confirmed");
      return {
        time,
        leading: createToneIcon(receipt ? "good" : "waiting"),
        title: getFenceName({ ...edit, has_fence: edit.rings.length > 0 }),
        details: [
          formatPeriod(time, end),
          isKeptLonger &&
            translate("Due until {time}. The collar may have kept it longer.", { time: formatTime(dueUntil) }),
          joinDetails(
            !dueFrom && translate("Not due, but possibly enforced"),
            receipt
              ? translate("Confirmed {time}", { time: formatTime(receipt.received_at) })
              : translate("Not confirmed"),
            getAuthorName(edit.author),
          ),
        ],
      };
    }),
  );
  const periodEntries = statement.periods.map((period) => ({
    time: period.started_at,
    leading: createToneIcon("neutral"),
    title: translate("In {herd_id}, with collar {dev_eui}", period),
    details: [
      formatPeriod(period.started_at, period.ended_at),
      period.end_reason === "renamed" && translate("The herd was then renamed."),
    ],
  }));
  const gapEntries = statement.periods_without_collar
    .filter((span) => statement.periods.some((period) => period.ended_at === span.started_at))
    .map((span) => ({
      time: span.started_at,
      leading: createToneIcon("waiting"),
      title: translate("Unknown: it had no collar"),
      details: [formatPeriod(span.started_at, span.ended_at === statement.end ? null : span.ended_at)],
    }));
  const incidentEntries = statement.incidents.map((incident) => {
    const isUnresolved = incident.is_truncated && ["escaped", "unfenced"].includes(incident.kind);
    return {
      time: incident.started_at,
      leading: createToneIcon(incident.kind === "escaped" ? "bad" : "waiting"),
      title: INCIDENT_TITLES[incident.kind],
      details: [
        isUnresolved
          ? translate("From {start}. Its end is unknown: the collar was taken off {end}.", {
              start: formatTime(incident.started_at),
              end: formatTime(incident.ended_at),
            })
          : formatPeriod(incident.started_at, incident.ended_at),
        joinDetails(incident.is_uncertain && translate("Times are uncertain"), describePositions(incident)),
      ],
    };
  });
  return [...incidentEntries, ...gapEntries, ...fenceEntries, ...periodEntries];
}

/** A collar keeps a fence until it has the next one, however long that has been due, or until it is replaced. */
function findFenceEnd({ dev_eui, due_until, possible_from, possible_until }, periods) {
  if (!possible_from) return due_until;
  const replacement = periods.find(
    (period) =>
      period.dev_eui === dev_eui &&
      period.end_reason === "replaced" &&
      Date.parse(period.ended_at) >= Date.parse(possible_from),
  );
  const endTimes = [possible_until, replacement?.ended_at].filter(Boolean);
  return endTimes.sort((left, right) => Date.parse(left) - Date.parse(right))[0];
}

/** A proof divides an assignment at each change of herd, name or ear tag, although the fence continues. */
function mergeAssignments(assignments) {
  const merged = [];
  for (const assignment of assignments.filter(({ due_from, possible_from }) => due_from || possible_from)) {
    const { dev_eui, version, due_from, due_until, possible_from, possible_until, receipts } = assignment;
    const earlier = merged.find(
      (entry) =>
        entry.dev_eui === dev_eui && entry.version === version && entry.possible_until === possible_from,
    );
    if (earlier && possible_from) Object.assign(earlier, { possible_until, receipts }, due_from && { due_until });
    else merged.push({ ...assignment });
  }
  return merged;
}

function describePositions({ position, end_position: endPosition, ended_as: endedAs }) {
  const formatPoint = (point) => formatPosition(point.map((value) => value / 1e5));
  return joinDetails(
    position && translate("At {position}", { position: formatPoint(position) }),
    endPosition &&
      endedAs === "contained" &&
      translate("Back inside at {position}", { position: formatPoint(endPosition) }),
  );
}
