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
const INITIAL_DAY_COUNT = 30;
const MAX_DAY_COUNT = 1_920;
const INCIDENT_TITLES = {
  escaped: translate("Outside its fence"),
  unfenced: translate("No fence was enforced"),
  silent: translate("No reports arrived"),
  unrecorded: translate("Records are incomplete after an outage or a restore"),
  unknown_fence: translate("Possibly a fence whose record was lost"),
};

/** `name` is an ear tag or a DevEUI. */
export function createAnimalHistoryView(context, name) {
  const { api, store, buildLink } = context;
  const subject = { dev_eui: name };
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

  const collar = store.state.collars.find((each) => getAnimalName(each) === name);
  const header = createViewHeader(
    translate("History of {name}", { name }),
    collar ? buildLink("animal", collar.dev_eui) : buildLink("animals"),
  );
  return { element: createStack(header, createProofCard(context, name, subject), content), update };
}

function listEntries({ edits, incidents, periods }, ranch) {
  const formatPeriod = (start, end) =>
    `${formatDateTime(start, ranch)} – ${end ? formatDateTime(end, ranch) : translate("Now")}`;
  const fenceEntries = edits.flatMap((edit) =>
    edit.assignments
      .filter((assignment) => assignment.due_from || assignment.possible_from)
      .map(({ due_from, due_until, possible_from, possible_until, receipts }) => {
        const [time, end] = due_from ? [due_from, due_until] : [possible_from, possible_until];
        const receipt = receipts.find(({ kind }) => kind === "confirmed");
        const confirmation = receipt
          ? translate("Confirmed {time}", { time: formatDateTime(receipt.received_at, ranch) })
          : translate("Not confirmed");
        return {
          time,
          leading: createToneIcon(receipt ? "good" : "waiting"),
          title: getFenceName({ ...edit, has_fence: edit.rings.length > 0 }),
          details: [
            formatPeriod(time, end),
            joinDetails(
              !due_from && translate("Not due, but possibly enforced"),
              confirmation,
              getAuthorName(edit.author),
            ),
          ],
        };
      }),
  );
  const periodEntries = periods.map((period) => ({
    time: period.started_at,
    leading: createToneIcon("neutral"),
    title: translate("In {herd_id}, with collar {dev_eui}", period),
    details: [formatPeriod(period.started_at, period.ended_at)],
  }));
  const incidentEntries = incidents.map((incident) => ({
    time: incident.started_at,
    leading: createToneIcon(incident.kind === "escaped" ? "bad" : "waiting"),
    title: INCIDENT_TITLES[incident.kind],
    details: [
      formatPeriod(incident.started_at, incident.ended_at),
      joinDetails(incident.is_uncertain && translate("Times are uncertain"), describePositions(incident)),
    ],
  }));
  return [...incidentEntries, ...fenceEntries, ...periodEntries];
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
