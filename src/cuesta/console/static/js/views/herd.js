// One herd: its gate verdict, its actions, its scheduled moves and the collars that need attention.

import {
  createButton,
  createButtonRow,
  createEmptyState,
  createFacts,
  createLinkButton,
  createList,
  createRow,
  createSection,
  createStack,
  createViewHeader,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { describeFence, formatCount, formatDateTime, formatNumber, joinDetails } from "../format.js";
import { decideGate, isUnconfirmed, needsVisit } from "../status.js";
import { createAnimalList } from "./animals.js";
import { createCancelledMoveWarning } from "./cancelled-moves.js";
import { confirmCancellation, confirmRemoval, confirmUndo } from "./herd-actions.js";
import { createGateStatus } from "./herds.js";

export function createHerdView(context, herdId) {
  const { store, map, buildLink } = context;
  if (!store.findHerd(herdId)) return { element: createEmptyState("This herd does not exist.") };
  const element = createStack();
  map.fitHerd(store.findHerd(herdId));
  const cancelledMoveWarning = createCancelledMoveWarning(context, render);

  function update() {
    render();
    if (store.poller.isCurrent) cancelledMoveWarning.refresh(store.findHerd(herdId));
  }

  function render() {
    const herd = store.findHerd(herdId);
    const gate = decideGate(herd, store.poller.isCurrent);
    const toFind = herd.collars.filter(needsVisit);
    const waiting = herd.collars.filter((collar) => isUnconfirmed(collar) && !needsVisit(collar));
    patchChildren(
      element,
      createViewHeader(herd.id, buildLink("herds")),
      createElement("div.gate", {}, createGateStatus(gate)),
      // Screen readers announce a change of verdict, but not every change of the counts.
      createElement("span.visually-hidden", { role: "status" }, gate.title),
      context.canEdit && createActions(context, herd),
      createHerdFacts(herd, store.state.ranch),
      cancelledMoveWarning.render(herd),
      herd.scheduled_edits.length > 0 && createScheduleSection(context, herd),
      toFind.length > 0 &&
        createSection(`Animals to find (${toFind.length})`, createAnimalList(context, toFind)),
      waiting.length > 0 &&
        createSection(`Not yet confirmed (${waiting.length})`, createAnimalList(context, waiting)),
    );
  }

  return { element, update };
}

function createActions(context, herd) {
  const edit = herd.current_edit;
  return [
    createLinkButton("Move herd", context.buildLink("move", herd.id), "primary"),
    createButtonRow(
      edit && createButton("Undo", () => confirmUndo(context, herd)),
      edit?.geometry && createButton("Remove fence", () => confirmRemoval(context, herd)),
      herd.version > 0 && createLinkButton("History and proof", context.buildLink("history", herd.id)),
    ),
  ];
}

function createHerdFacts({ current_edit: edit, collars }, ranch) {
  const containedCount = collars.filter((collar) => collar.contained).length;
  return createFacts(
    ...Object.entries({
      Fence: joinDetails(describeFence(edit), edit && `version ${edit.version}`, edit?.urgent && "urgent"),
      Saved: edit && `${formatDateTime(edit.created_at, ranch)} by ${edit.author}`,
      "Expected by": edit?.estimated_completion_at && formatDateTime(edit.estimated_completion_at, ranch),
      Contained: `${formatNumber(containedCount)} of ${formatCount(collars.length, "animal")}`,
    }),
  );
}

function createScheduleSection(context, herd) {
  const rows = herd.scheduled_edits.map((edit) => {
    const { confirmed, stored, pending, unreachable } = edit.progress;
    const total = formatCount(confirmed + stored + pending + unreachable, "collar");
    return createRow({
      title: formatDateTime(edit.activate_at, context.store.state.ranch),
      details: [describeFence(edit), `Stored on ${formatNumber(confirmed + stored)} of ${total}`],
      trailing: createButton("Cancel move", () => confirmCancellation(context, edit)),
    });
  });
  return createSection("Scheduled moves", createList(rows));
}
