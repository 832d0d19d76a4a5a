// A herd's plan while the user edits it. A move is { localTime, fence, source, saved? }: `fence` is shown,
// `source` names the fence in a request, and `saved` is the edit that the move came from.

import { addDays, convertToLocalTime, getNextDawn } from "../../format.js";

export class PlanDraft {
  moves = [];
  isModified = false;
  #ranch;
  #knownEditIds = new Set();

  constructor(ranch) {
    this.#ranch = ranch;
  }

  /** Follow the saved plan: add its new moves, remove those that it has lost, and keep the user's changes. */
  mergeSavedMoves(edits) {
    const editsById = new Map(edits.map((edit) => [edit.id, edit]));
    const keptMoves = this.moves
      .filter((move) => !move.saved || editsById.has(move.saved.id))
      .map((move) => ({ ...move, saved: editsById.get(move.saved?.id) }));
    const newMoves = edits
      .filter((edit) => !this.#knownEditIds.has(edit.id))
      .map((edit) => ({
        localTime: this.#getLocalTime(edit),
        fence: edit,
        source: { id: edit.id, urgent: edit.urgent, handover: edit.handover },
        saved: edit,
      }));
    this.#knownEditIds = new Set(editsById.keys());
    this.moves = sortMoves([...keptMoves, ...newMoves]);
  }

  isUnchanged(move) {
    return Boolean(move.saved) && move.localTime === this.#getLocalTime(move.saved);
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
    this.isModified = true;
  }

  #getLocalTime(edit) {
    return convertToLocalTime(edit.activate_at, this.#ranch);
  }
}

function sortMoves(moves) {
  return moves.sort((left, right) => left.localTime.localeCompare(right.localTime));
}
