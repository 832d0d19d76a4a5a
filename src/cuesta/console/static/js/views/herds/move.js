// One move of a herd: where and when.

import { createNotFoundView } from "../../components.js";
import { getNextDawn } from "../../format.js";
import { createInputField, createRadioGroup, showFieldIf } from "../../forms.js";
import { translate } from "../../i18n.js";
import { createFenceFormView } from "../../operations/fence-form.js";

const TIMING_OPTIONS = {
  now: [translate("Now"), translate("Applies on arrival")],
  urgent: [translate("Urgently"), translate("Ahead of other moves")],
  scheduled: [translate("At a set time"), translate("All switch together")],
  transit: [translate("By a corridor"), translate("Joins both paddocks")],
};
const SCHEDULED_MOVE_OPTIONS = {
  keep: [translate("Keep them"), translate("They still happen")],
  cancel: [translate("Cancel them"), translate("This replaces them")],
};

export function createMoveView(context, herdId) {
  const herd = context.store.findHerd(herdId);
  if (!herd) return createNotFoundView();
  const { ranch } = context.store.state;
  const timing = createRadioGroup(translate("When"), "timing", TIMING_OPTIONS, "now");
  const timeField = createInputField(translate("Destination applies from ({time_zone} time)", ranch), {
    type: "datetime-local",
    name: "time",
    value: getNextDawn(ranch),
  });
  showFieldIf(timeField, timing, (value) => value === "scheduled" || value === "transit");

  const buildRequest = (formData) => ({
    path: [formData.get("timing") === "transit" ? "transit-moves" : "edits"],
    body: {
      herd_id: herd.id,
      urgent: formData.get("timing") === "urgent",
      activate_at_local: formData.get("time"),
      scheduled_moves: formData.get("later") ?? "keep", // A colleague may have planned some meanwhile.
    },
  });
  const checkPreview = (formData, preview) => checkKeptMoves(context.api, herd.id, formData, preview);
  return createFenceFormView(
    context,
    { title: translate("Move {id}", herd), herd, returnRoute: ["herd", herd.id], buildRequest, checkPreview },
    timing,
    timeField,
    herd.scheduled_count > 0 &&
      createRadioGroup(translate("Moves planned for later"), "later", SCHEDULED_MOVE_OPTIONS, "keep"),
  );
}

/** The API replaces a move at the same time even if the others are kept. */
async function checkKeptMoves(api, herdId, formData, preview) {
  const isAtSameTime = (move) => move.activate_at === (preview.destination ?? preview).activate_at;
  if (formData.get("later") !== "keep" || !preview.changes.dropped_moves.some(isAtSameTime)) return;
  // A pen that ends at that time also loses a move: the return to the herd's former fence.
  if ((await api.get(["herds", herdId, "plan"])).moves.some(isAtSameTime))
    throw new Error(translate("Another move is planned at that time. Choose another time, or cancel that move."));
}
