// A herd's coming moves, and how far ahead its collars have stored them.

import { createCaption, createIconButton, createNotice } from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { createElement } from "../../dom.js";
import { formatDateTime, formatLocalTime } from "../../format.js";
import { createInputField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { createMarks, describeMoves } from "../../operations/warnings.js";
import { UNKNOWN_STATUS, describeFence, getFenceName } from "../../status.js";

export function createStorageNotice(storedUntil, ranch, isCurrent) {
  if (!isCurrent) return createNotice(UNKNOWN_STATUS.tone, UNKNOWN_STATUS.title);
  if (!storedUntil) return createNotice("waiting", translate("The next move is not yet on every collar"));
  return createNotice(
    "good",
    translate("Stored on every collar up to the move of {time}", {
      time: formatDateTime(storedUntil, ranch),
    }),
  );
}

export function createSuspensionNotice(moves, ranch) {
  return (
    moves.length > 0 &&
    createNotice("neutral", translate("Suspended until the release is undone"), describeMoves(moves, ranch))
  );
}

/** Show the first `moveCount` moves. `changeDraft(mutate)` applies a change; without it there are no buttons. */
export function createTimeline(draft, currentEdit, moveCount, changeDraft) {
  const items = draft.moves.slice(0, moveCount).map((move, index) => {
    const { tone, text } = describeStorage(draft, move);
    return createElement(
      `li.${tone}`,
      {},
      createElement("span.timeline-marker", {}, index + 1),
      createCaption(describeFence(move.fence), [formatLocalTime(move.localTime)]),
      createElement("span.timeline-status", {}, text),
      changeDraft && createMoveButtons(draft, index, changeDraft),
      createMarks(draft.isUnchanged(move) ? move.saved.warnings : []),
    );
  });
  const currentItem = createElement(
    "li.neutral",
    {},
    createElement("span.timeline-marker"),
    createCaption(describeFence(currentEdit), [translate("Now")]),
    createMarks(currentEdit?.warnings ?? []),
  );
  return createElement("ol.timeline", {}, currentItem, items);
}

function describeStorage(draft, move) {
  if (!draft.isUnchanged(move)) return { tone: "draft", text: translate("Not saved yet") };
  const { confirmed, stored, pending, unreachable } = move.saved.progress;
  const count = confirmed + stored;
  const total = count + pending + unreachable;
  return {
    tone: count === total ? "good" : "waiting",
    text: translate("Stored on {count} of {total}", { count, total }),
  };
}

function createMoveButtons(draft, index, changeDraft) {
  const move = draft.moves[index];
  const createSwapButton = (iconName, label, otherMove) =>
    createIconButton(iconName, label, () => changeDraft(() => draft.swapTimes(move, otherMove)), !otherMove);
  const promptForTime = () =>
    confirmAction(
      {
        title: getFenceName(move.fence),
        submitLabel: translate("Set time"),
        variant: "primary",
        onConfirm: (formData) => changeDraft(() => draft.setTime(move, formData.get("time"))),
      },
      createInputField(translate("From"), { type: "datetime-local", name: "time", value: move.localTime }),
    );
  return createElement(
    "span.timeline-buttons",
    {},
    createSwapButton("up", translate("Swap with the previous move"), draft.moves[index - 1]),
    createSwapButton("down", translate("Swap with the next move"), draft.moves[index + 1]),
    createIconButton("waiting", translate("Set time"), promptForTime),
    createIconButton("remove", translate("Cancel move"), () => changeDraft(() => draft.removeMove(move))),
  );
}
