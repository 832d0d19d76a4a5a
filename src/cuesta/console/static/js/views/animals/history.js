// The fences, herds and collars that an animal has had, read from its proof.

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
import { getAnimalName, getFenceName } from "../../status.js";
import { createProofCard } from "../proof-card.js";

const POLL_INTERVAL_MS = 5_000;
const INITIAL_DAY_COUNT = 30;
const MAX_DAY_COUNT = 1_920;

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

function listEntries({ edits, periods }, ranch) {
  const formatPeriod = (start, end) =>
    `${formatDateTime(start, ranch)} – ${end ? formatDateTime(end, ranch) : translate("Now")}`;
  const fenceEntries = edits.flatMap((edit) =>
    edit.assignments
      .filter((assignment) => assignment.due_from)
      .map(({ due_from: time, due_until: end, receipts }) => {
        const receipt = receipts.find(({ kind }) => kind === "confirmed");
        const confirmation = receipt
          ? translate("Confirmed {time}", { time: formatDateTime(receipt.received_at, ranch) })
          : translate("Not confirmed");
        return {
          time,
          leading: createToneIcon(receipt ? "good" : "waiting"),
          title: getFenceName({ ...edit, has_fence: edit.rings.length > 0 }),
          details: [formatPeriod(time, end), joinDetails(confirmation, edit.author)],
        };
      }),
  );
  const periodEntries = periods.map((period) => ({
    time: period.started_at,
    leading: createToneIcon("neutral"),
    title: translate("In {herd_id}, with collar {dev_eui}", period),
    details: [formatPeriod(period.started_at, period.ended_at)],
  }));
  return [...fenceEntries, ...periodEntries];
}
