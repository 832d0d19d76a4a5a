// A list of the newest items of a collection, which follows new ones and can be extended with older ones.

import {
  createButton,
  createEmptyState,
  createErrorNotice,
  createList,
  createPlaceholder,
  createStack,
} from "../components.js";
import { patchChildren } from "../dom.js";
import { translate } from "../i18n.js";

const PAGE_SIZE = 50;

/** Return { element, update, restart }. Call `restart` when the filters of `loadPage(limit)` change. */
export function createNewestList(context, { loadPage, createItemRow, emptyText }) {
  let limit = PAGE_SIZE;
  const poller = context.startPoller(() => loadPage(limit));
  const element = createStack();

  function setLimit(newLimit) {
    limit = newLimit;
    poller.refresh();
  }

  function update() {
    if (!poller.data) return patchChildren(element, createPlaceholder(poller));
    const { items, next_cursor: cursor } = poller.data;
    patchChildren(
      element,
      poller.error && createErrorNotice(poller.error),
      items.length ? createList(items.map(createItemRow)) : createEmptyState(emptyText),
      cursor && createButton(translate("Show older"), () => setLimit(limit + PAGE_SIZE)),
    );
  }

  return { element, update, restart: () => setLimit(PAGE_SIZE) };
}
