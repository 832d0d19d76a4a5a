// A herd's edits, newest first, each with its proof of arrival.

import {
  createButton,
  createButtonRow,
  createErrorNotice,
  createStack,
  createViewHeader,
} from "../components.js";
import { createElement, setChildren } from "../dom.js";
import { describeFence, formatDateTime, formatNumber, joinDetails } from "../format.js";
import { createDownloadButton } from "../dialogs.js";

const PAGE_SIZE = 20;
const KIND_LABELS = {
  fence: "Move",
  removal: "Removal",
  undo: "Undo",
  cancellation: "Cancellation",
  transit: "Transit",
};

export function createHistoryView(context, herdId) {
  const cards = createStack();
  const footer = createStack();

  async function loadPage(cursor) {
    setChildren(footer);
    try {
      const page = await context.api.get(["edits"], { herd_id: herdId, limit: PAGE_SIZE, cursor });
      cards.append(...page.items.map((edit) => createEditCard(context, edit)));
      setChildren(footer, page.next_cursor && createButton("Show older", () => loadPage(page.next_cursor)));
    } catch (error) {
      setChildren(
        footer,
        createErrorNotice(error),
        createButton("Try again", () => loadPage(cursor)),
      );
    }
  }

  loadPage(null);
  const header = createViewHeader(`History of ${herdId}`, context.buildLink("herd", herdId));
  return { element: createStack(header, cards, footer) };
}

function createEditCard({ api, store }, edit) {
  const { ranch } = store.state;
  const counts = Object.entries(edit.progress).map(
    ([state, count]) => count && `${formatNumber(count)} ${state}`,
  );
  const stem = `proof-${ranch.id}-v${edit.version}`;
  const query = { edit_id: edit.id };
  const lines = [
    joinDetails(describeFence(edit), edit.activate_at && `from ${formatDateTime(edit.activate_at, ranch)}`),
    `Saved ${formatDateTime(edit.created_at, ranch)} by ${edit.author}`,
    joinDetails(...counts),
  ];
  return createElement(
    "article.card",
    {},
    createElement("strong", {}, joinDetails(KIND_LABELS[edit.kind], `version ${edit.version}`)),
    createElement(
      "div.caption",
      {},
      lines.map((line) => createElement("span.detail", {}, line)),
    ),
    createButtonRow(
      createDownloadButton("Printable proof", api, ["proof.html"], `${stem}.html`, query),
      createDownloadButton("Signed proof", api, ["proof"], `${stem}.json`, query),
    ),
  );
}
