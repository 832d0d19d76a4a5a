// One herd: its readiness, its plan, its actions and the animals that need attention.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createFacts,
  createHint,
  createLinkButton,
  createNotFoundView,
  createSection,
  createStack,
  createViewHeader,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { translate } from "../../i18n.js";
import { createPlanRemedy } from "../../operations/remedies.js";
import { createWarnings } from "../../operations/warnings.js";
import { describeAuthor, describeFence, describeNextMove, describeReadiness } from "../../status.js";
import { createAnimalList } from "../animals/animal-list.js";
import { createStorageNotice, createSuspensionNotice } from "../plan/timeline.js";
import {
  promptForMerge,
  promptForRename,
  reviewDeletion,
  reviewRemoval,
  reviewUndo,
} from "./herd-actions.js";
import { createReadinessNotice } from "./herds.js";

export function createHerdView(context, herdId) {
  const { store, map, buildLink, canEdit } = context;
  const element = createStack();
  if (store.findHerd(herdId)) map.fitHerd(store.findHerd(herdId));

  function update() {
    const herd = store.findHerd(herdId);
    if (!herd) return patchChildren(element, createNotFoundView().element);
    const readiness = describeReadiness(herd, store.source.isCurrent);
    patchChildren(
      element,
      createViewHeader(herd.id, buildLink("herds")),
      createElement("div.gate", {}, createReadinessNotice(readiness)),
      // Screen readers announce a change of verdict, but not every change of the counts.
      createElement("span.visually-hidden", { role: "status" }, readiness.title),
      createWarnings(store, herd.warnings, (warning) => canEdit && createPlanRemedy(context, warning)),
      canEdit &&
        createButtonRow(
          createLinkButton(translate("Plan moves"), buildLink("plan", herd.id), "primary"),
          createLinkButton(translate("Move herd"), buildLink("move", herd.id)),
        ),
      createSuspensionNotice(herd.suspended_moves, store.state.ranch),
      herd.scheduled_count > 0 && createPlanCard(context, herd),
      createHerdFacts(herd, store.state.ranch),
      createButtonRow(
        createLinkButton(translate("Its animals"), buildLink("animals", "all", herd.id)),
        createLinkButton(translate("History and proof"), buildLink("history", herd.id)),
        createLinkButton(translate("Welfare"), buildLink("welfare", herd.id)),
        canEdit && createActions(context, herd),
      ),
      createAnimalSections(context, herd),
    );
  }

  return { element, update };
}

function createPlanCard({ store, buildLink }, herd) {
  return createElement(
    "a.card",
    { href: buildLink("plan", herd.id) },
    createCardHeader(
      translate("Grazing plan"),
      translate("{count} move|{count} moves", { count: herd.scheduled_count }),
    ),
    createHint(describeNextMove(herd.scheduled_edits[0], store.state.ranch)),
    createStorageNotice(herd.stored_until, store.state.ranch, store.source.isCurrent),
  );
}

function createActions(context, herd) {
  return [
    herd.last_change && createButton(translate("Undo"), () => reviewUndo(context, herd)),
    herd.current_edit?.geometry &&
      createButton(translate("Remove fence"), () => reviewRemoval(context, herd)),
    createButton(translate("Rename"), () => promptForRename(context, herd)),
    context.store.state.herds.length > 1 &&
      createButton(translate("Merge"), () => promptForMerge(context, herd)),
    !herd.collar_count && createButton(translate("Delete"), () => reviewDeletion(context, herd)),
  ];
}

function createHerdFacts({ current_edit: edit }, ranch) {
  return createFacts(
    [translate("Fence"), describeFence(edit)],
    [translate("Saved"), edit && describeAuthor(edit, ranch)],
  );
}

function createAnimalSections(context, { collars }) {
  const sections = [
    [translate("Animals to find"), collars.filter((collar) => collar.needs_attention)],
    [translate("Unfenced"), collars.filter((collar) => collar.is_unfenced && collar.has_due_fence)],
    [translate("Penned"), collars.filter((collar) => collar.is_penned)],
    [
      translate("Not yet confirmed"),
      collars.filter((collar) => !collar.has_due_fence && !collar.needs_attention),
    ],
  ];
  return sections.map(
    ([title, members]) =>
      members.length > 0 && createSection(`${title} (${members.length})`, createAnimalList(context, members)),
  );
}
