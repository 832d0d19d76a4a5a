// Edits that need a confirmation but no drawing. Each dialog has one idempotency key for all its attempts.

import { confirmAction } from "../dialogs.js";
import { createRadioGroup } from "../forms.js";

const SCHEDULED_MOVE_OPTIONS = {
  keep: ["Keep them", "They still happen"],
  cancel: ["Cancel them", "This replaces them"],
};

/** The choice that the API requires when an edit precedes scheduled moves. */
export function createScheduledMovesField(herd) {
  return (
    herd.scheduled_edits.length > 0 &&
    createRadioGroup("Moves scheduled for later", "scheduled_moves", SCHEDULED_MOVE_OPTIONS)
  );
}

function confirmEdit({ api, store }, { path, buildBody, buildQuery, ...texts }, ...fields) {
  async function onConfirm(formData, saveOnce) {
    await saveOnce(
      api,
      { path, body: buildBody?.(formData), query: buildQuery?.(formData) },
      texts.submitLabel,
    );
    await store.refresh();
  }
  confirmAction({ ...texts, onConfirm }, fields);
}

export function confirmUndo(context, herd) {
  confirmEdit(
    context,
    {
      title: "Undo the last change?",
      explanation:
        "The herd returns to the fence that it had before, or to none. Collars must confirm that too.",
      submitLabel: "Undo change",
      path: ["edits", herd.current_edit.id, "undo"],
      buildQuery: (formData) => ({ scheduled_moves: formData.get("scheduled_moves") }),
    },
    createScheduledMovesField(herd),
  );
}

export function confirmCancellation(context, edit) {
  confirmEdit(context, {
    title: "Cancel this scheduled move?",
    explanation:
      "A collar that already stores the move will still switch unless it confirms the cancellation in time.",
    submitLabel: "Cancel move",
    path: ["edits", edit.id, "cancel"],
  });
}

export function confirmRemoval(context, herd) {
  const buildBody = (formData) => ({
    herd_id: herd.id,
    geometry: null,
    urgent: true,
    expected_version: herd.version,
    scheduled_moves: formData.get("scheduled_moves"),
  });
  const texts = {
    title: `Remove the fence of ${herd.id}?`,
    explanation: "The removal is sent urgently. Once a collar receives it, nothing holds its animal.",
    submitLabel: "Remove fence",
  };
  confirmEdit(context, { ...texts, path: ["edits"], buildBody }, createScheduledMovesField(herd));
}
