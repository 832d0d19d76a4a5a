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
import { describeAnimals, describeFenceChange } from "../../operations/change-summary.js";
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
  return createRow({
    title: getChangeName(change),
    details: [
      ...change.fences.map((each) =>
        joinDetails(describeFenceChange(each), describeAnimals(store, each.dev_euis)),
      ),
      change.added_moves.length && translate("Planned: {names}", listNames(change.added_moves)),
      change.dropped_moves.length && translate("Dropped: {names}", listNames(change.dropped_moves)),
      describeAuthor(change, store.state.ranch),
    ],
  });
}
