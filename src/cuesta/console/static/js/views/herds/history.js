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
import { formatNames, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { classifyMoves, describeAnimals, describeFenceChange } from "../../operations/change-summary.js";
import { describeAuthor, getChangeName, getFenceName } from "../../status.js";
import { createProofCard } from "../proof-card.js";

const PAGE_SIZE = 20;

export function createHistoryView(context, herdId) {
  const { api, store, buildLink, startPoller } = context;
  const content = createStack();
  let pageCount = 1;
  const poller = startPoller(loadChanges);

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

function createChangeRow(store, change) {
  const listNames = (moves) => ({ names: formatNames(moves.map(getFenceName)) });
  const selectOwn = (entries) => entries.filter((entry) => entry.herd_id === change.herd_id);
  const { added, rescheduled, dropped } = classifyMoves({
    added_moves: selectOwn(change.added_moves),
    dropped_moves: selectOwn(change.dropped_moves),
  });
  return createRow({
    title: getChangeName(change),
    details: [
      ...selectOwn(change.fences).map((each) =>
        joinDetails(describeFenceChange(each), describeAnimals(store, each.dev_euis)),
      ),
      added.length && translate("Planned: {names}", listNames(added)),
      rescheduled.length && translate("At a new time: {names}", listNames(rescheduled)),
      dropped.length &&
        (change.kind === "release"
          ? translate("Suspended: {names}", listNames(dropped))
          : translate("Dropped: {names}", listNames(dropped))),
      describeAuthor(change, store.state.ranch),
    ],
  });
}
