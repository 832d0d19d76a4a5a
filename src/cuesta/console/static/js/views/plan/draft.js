// A herd's plan while the user edits it. A move is { localTime, fence, source, saved? }: `fence` is shown,
// `source` names the fence in a request, and `saved` is the edit that the move came from.

import { addDays, convertToLocalTime, getNextDawn, isLocalTimeOf } from "../../format.js";

export class PlanDraft {
  moves = [];
  #ranch;
  #knownEdits = [];

  constructor(ranch) {
    this.#ranch = ranch;
  }

  get isModified() {
    return this.moves.length !== this.#knownEdits.length || !this.moves.every((move) => this.isUnchanged(move));
  }

  clone() {
    const copy = Object.assign(new PlanDraft(this.#ranch), this);
    copy.#knownEdits = this.#knownEdits;
    return copy;
  }

  /** Follow the saved plan, except in the moves that the user has added, cancelled or given another time. */
  mergeSavedMoves(edits) {
    const successors = matchEdits(this.#knownEdits, edits);
    const convertEdit = (edit) => ({
      localTime: this.#getLocalTime(edit),
      fence: edit,
      source: { id: edit.id, urgent: edit.urgent, handover: edit.handover },
      saved: edit,
    });
    const matchedEdits = new Set(successors.values());
    const newMoves = edits.filter((edit) => !matchedEdits.has(edit)).map(convertEdit);
    // The draft's own moves arrive as new ones if it was saved and the response was lost.
    const isSaved = ({ localTime, fence }) =>
      newMoves.some(({ saved }) => this.#isTimeOf(localTime, saved) && saved.paddock_name === fence.paddock_name);
    const followMove = (move) => {
      if (!move.saved) return isSaved(move) ? [] : move;
      const edit = successors.get(move.saved.id);
      if (edit?.id === move.saved.id) return { ...move, saved: edit };
      if (this.isUnchanged(move)) return edit ? convertEdit(edit) : [];
      return edit ? { ...convertEdit(edit), localTime: move.localTime } : { ...move, saved: undefined };
    };
    this.moves = sortMoves([...this.moves.flatMap(followMove), ...newMoves]);
    this.#knownEdits = edits;
  }

  isUnchanged(move) {
    return Boolean(move.saved) && this.#isTimeOf(move.localTime, move.saved);
  }

  /** Return the time at which the plan's rhythm would continue. */
  suggestNextTime() {
    const [last, previous] = [-1, -2].map((index) => this.moves.at(index)?.localTime);
    if (!last) return getNextDawn(this.#ranch);
    return addDays(last, Math.round((Date.parse(`${last}Z`) - Date.parse(`${previous}Z`)) / 86_400_000) || 1);
  }

  addMoves(moves) {
    this.#setMoves([...this.moves, ...moves]);
  }

  removeMove(move) {
    this.#setMoves(this.moves.filter((each) => each.source !== move.source));
  }

  removeAllMoves() {
    this.#setMoves([]);
  }

  setTime(move, localTime) {
    this.#setMoves(this.moves.map((each) => (each.source === move.source ? { ...each, localTime } : each)));
  }

  swapTimes(move, otherMove) {
    this.setTime(move, otherMove.localTime);
    this.setTime(otherMove, move.localTime);
  }

  postponeMoves(dayCount) {
    this.#setMoves(this.moves.map((move) => ({ ...move, localTime: addDays(move.localTime, dayCount) })));
  }

  /** An unchanged move keeps its exact time, which can have seconds. */
  serializeMoves() {
    return this.moves.map((move) => ({
      ...move.source,
      ...(this.isUnchanged(move)
        ? { activate_at: move.saved.activate_at }
        : { activate_at_local: move.localTime }),
    }));
  }

  #setMoves(moves) {
    this.moves = sortMoves(moves);
  }

  #isTimeOf(localTime, edit) {
    return isLocalTimeOf(localTime, edit.activate_at, this.#ranch);
  }

  #getLocalTime(edit) {
    return convertToLocalTime(edit.activate_at, this.#ranch);
  }
}

/** Map the id of each old edit to itself, or to the new edit with its fence: a rescheduled move has a new id. */
function matchEdits(oldEdits, newEdits) {
  const getFenceKey = (edit) => JSON.stringify([edit.paddock_name, edit.geometry]);
  const oldIds = new Set(oldEdits.map((edit) => edit.id));
  const successors = new Map(newEdits.filter(({ id }) => oldIds.has(id)).map((edit) => [edit.id, edit]));
  const unmatched = newEdits.filter(({ id }) => !oldIds.has(id));
  for (const oldEdit of oldEdits.filter(({ id }) => !successors.has(id))) {
    const key = getFenceKey(oldEdit);
    const index = unmatched.findIndex((edit) => getFenceKey(edit) === key);
    if (index >= 0) successors.set(oldEdit.id, unmatched.splice(index, 1)[0]);
  }
  return successors;
}

function sortMoves(moves) {
  return moves.sort((left, right) => left.localTime.localeCompare(right.localTime));
}
