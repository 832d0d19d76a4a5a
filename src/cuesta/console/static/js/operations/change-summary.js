// Names the result of an operation, from the API's change set.

import { createList, createRow, createSection, createWarning } from "../components.js";
import { formatAnimalCount, formatDateTime, formatNames, joinDetails } from "../format.js";
import { translate } from "../i18n.js";
import { describeFence, getFenceName } from "../status.js";

const MAX_NAMED_ANIMAL_COUNT = 3;

export function describeAnimals(store, devEuis) {
  if (!devEuis.length || devEuis.length > MAX_NAMED_ANIMAL_COUNT) return formatAnimalCount(devEuis.length);
  return formatNames(devEuis.map((devEui) => store.findCollar(devEui)?.animal_id ?? devEui));
}

export function describeFenceChange({ before, after }) {
  return `${getFenceName(before)} → ${describeFence(after)}`;
}

export function createChangeSummary(store, changes) {
  const penned = changes.penned_dev_euis;
  const fenceRows = changes.fences.map((change) =>
    createRow({
      title: describeFenceChange(change),
      details: [joinDetails(change.herd_id, describeAnimals(store, change.dev_euis))],
    }),
  );
  const { dropped, rescheduled, added } = classifyMoves(changes);
  const createMoveRows = (moves) => moves.map((move) => createMoveRow(move, store.state.ranch));
  const sections = [
    [translate("Changes now"), fenceRows],
    [translate("Moves that will not happen"), createMoveRows(dropped)],
    [translate("Moves at a new time"), createMoveRows(rescheduled)],
    [translate("New moves"), createMoveRows(added)],
  ];
  return [
    penned.length > 0 &&
      createWarning(translate("Staying penned: {animals}.", { animals: describeAnimals(store, penned) })),
    sections.map(([title, rows]) => rows.length > 0 && createSection(title, createList(rows))),
  ];
}

/** Present a dropped and an added move of one herd to one paddock as a single move with a new time. */
export function classifyMoves(changes) {
  const dropped = [...changes.dropped_moves];
  const moves = changes.added_moves.map((move) => {
    const isSameMove = (other) =>
      ["herd_id", "paddock_name", "collar_count"].every((field) => other[field] === move[field]) &&
      other.activate_at !== move.activate_at;
    const index = move.paddock_name ? dropped.findIndex(isSameMove) : -1;
    return { ...move, previousTime: index >= 0 && dropped.splice(index, 1)[0].activate_at };
  });
  return {
    dropped,
    rescheduled: moves.filter((move) => move.previousTime),
    added: moves.filter((move) => !move.previousTime),
  };
}

function createMoveRow(move, ranch) {
  return createRow({
    title: joinDetails(getFenceName(move), formatDateTime(move.activate_at, ranch)),
    details: [
      move.previousTime && translate("Instead of {time}", { time: formatDateTime(move.previousTime, ranch) }),
      joinDetails(move.herd_id, formatAnimalCount(move.collar_count)),
    ],
  });
}
