// A herd's changes, newest first, and its proofs.

import {
  createButton,
  createEmptyState,
  createList,
  createPlaceholder,
  createRow,
  createStack,
  createViewHeader,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { formatAnimalCount, formatNames, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { classifyMoves, describeAnimals, describeFenceChange } from "../../operations/change-summary.js";
import { describeAuthor, getAnimalName, getChangeName, getFenceName } from "../../status.js";
import { createProofCard } from "../proof-card.js";

const POLL_INTERVAL_MS = 30_000;
const PAGE_SIZE = 20;

export function createHistoryView(context, herdId) {
  const { api, store, buildLink, startPoller } = context;
  const content = createStack();
  let pageCount = 1;
  const poller = startPoller(loadChanges, POLL_INTERVAL_MS, () => {
    const herd = store.findHerd(herdId);
    return [herd?.version, herd?.last_change?.id, herd?.collar_count, herd?.penned_count].join();
  });

  /** Changes are immutable, so older pages are read again only after a new change. */
  async function loadChanges(previous) {
    const getPage = (cursor) => api.get(["changes"], { herd_id: herdId, limit: PAGE_SIZE, cursor });
    const firstPage = await getPage(null);
    const pages =
      previous && previous[0].items[0]?.id === firstPage.items[0]?.id ? [...previous] : [firstPage];
    while (pages.length < pageCount && pages.at(-1).next_cursor)
      pages.push(await getPage(pages.at(-1).next_cursor));
    return pages;
  }

  function showOlderChanges() {
    pageCount += 1;
    poller.refresh();
  }

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const rows = poller.data.flatMap((page) => page.items).map((change) => createChangeRow(store, change));
    patchChildren(
      content,
      rows.length ? createList(rows) : createEmptyState(translate("Nothing has changed yet.")),
      poller.data.at(-1).next_cursor && createButton(translate("Show older"), showOlderChanges),
    );
  }

  const header = createViewHeader(
    translate("History of {name}", { name: herdId }),
    buildLink("herd", herdId),
  );
  return {
    element: createStack(header, createProofCard(context, herdId, { herd_id: herdId }), content),
    update,
  };
}

function listNames(moves) {
  return { names: formatNames(moves.map(getFenceName)) };
}

/** An animal that is penned, or joins or leaves the herd, gains or loses moves that the herd keeps. */
function listMoveGroups(moves) {
  return Array.from(Map.groupBy(moves, (move) => move.collar_count), ([collarCount, group]) => ({
    animals: formatAnimalCount(collarCount),
    ...listNames(group),
  }));
}

function describeDeparture(kind, parameters) {
  return kind === "replacement"
    ? translate("New collar for {names}", parameters)
    : translate("Left the herd: {names}", parameters);
}

function createChangeRow(store, change) {
  const selectOwn = (entries) => entries.filter((entry) => entry.herd_id === change.herd_id);
  const { added, rescheduled, dropped } = classifyMoves({
    added_moves: selectOwn(change.added_moves),
    dropped_moves: selectOwn(change.dropped_moves),
  });
  const departedNames = change.departed_collars.map(getAnimalName);
  return createRow({
    title: getChangeName(change),
    details: [
      departedNames.length && describeDeparture(change.kind, { names: formatNames(departedNames) }),
      ...selectOwn(change.fences).map((fence) =>
        joinDetails(describeFenceChange(fence), describeAnimals(store, fence.dev_euis)),
      ),
      ...listMoveGroups(added).map((group) => translate("Planned for {animals}: {names}", group)),
      rescheduled.length && translate("At a new time: {names}", listNames(rescheduled)),
      ...(change.kind === "release"
        ? [dropped.length && translate("Suspended: {names}", listNames(dropped))]
        : listMoveGroups(dropped).map((group) => translate("No longer planned for {animals}: {names}", group))),
      describeAuthor(change, store.state.ranch),
    ],
  });
}
