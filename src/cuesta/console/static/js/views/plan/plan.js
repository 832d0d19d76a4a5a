// A herd's grazing plan. Changes collect in a draft, which is reviewed and saved as a whole.

import {
  createButton,
  createButtonRow,
  createLinkButton,
  createNotFoundView,
  createPlaceholder,
  createStack,
  createViewHeader,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { createForm, showStep } from "../../forms.js";
import { translate } from "../../i18n.js";
import { createPlanRemedy } from "../../operations/remedies.js";
import { showReview } from "../../operations/review.js";
import { createAllClear, createWarnings } from "../../operations/warnings.js";
import { PlanDraft } from "./draft.js";
import { createRotationForm } from "./rotation.js";
import { numberFences, showNumberedFences } from "./sequence.js";
import { createStripsForm } from "./strips.js";
import { createStorageNotice, createSuspensionNotice, createTimeline } from "./timeline.js";

const PAGE_SIZE = 30;
// Every poll reads all moves, so a longer plan is polled less often.
const BASE_POLL_INTERVAL_MS = 2_000;
const POLL_INTERVAL_PER_MOVE_MS = 100;

export function createPlanView(context, herdId) {
  const { api, store, map, canEdit, buildLink, navigate } = context;
  let herd = store.findHerd(herdId);
  if (!herd) return createNotFoundView();
  const title = translate("Plan of {id}", herd);
  const path = ["herds", herdId, "plan"];
  const draft = new PlanDraft(store.state.ranch);
  const poller = context.startPoller(
    () => api.get(path),
    BASE_POLL_INTERVAL_MS + POLL_INTERVAL_PER_MOVE_MS * herd.scheduled_count,
  );
  const content = createStack();
  const form = createForm({ submitLabel: translate("Review plan"), onSubmit: reviewPlan }, content);
  const step = createStack(form);
  let moveCount = PAGE_SIZE;
  let isMapFitted = false;
  let nextReviewChange = null;
  map.fitHerd(herd);

  async function buildRequest(change) {
    const { version, moves, suspended_moves } = await api.get(path);
    const reviewed = draft.clone();
    reviewed.mergeSavedMoves(moves);
    change?.(reviewed);
    // The review asks for consent to a distant fence.
    const body = { version, moves: reviewed.serializeMoves(), suspended_moves, confirm_far_fence: true };
    return { method: "PUT", path, body };
  }

  function showNewMoves({ moves, changes, warnings }) {
    showNumberedFences(map, moves.slice(0, moveCount));
    return changes.added_moves.length > 0 && createAllClear(warnings);
  }

  function reviewPlan() {
    const change = nextReviewChange;
    nextReviewChange = null;
    const onSaved = () => navigate("herd", herdId);
    const operation = {
      title,
      herd,
      submitLabel: translate("Save plan"),
      buildRequest: () => buildRequest(change),
      createDetails: showNewMoves,
      onSaved,
    };
    return showReview(context, step, operation, showTimeline);
  }

  function showTimeline() {
    showStep(step, form);
    update();
  }

  function changeDraft(mutate) {
    mutate();
    update();
  }

  /** Apply a change that is complete in itself, and go straight to its review. */
  function changeAndReview(mutate) {
    mutate();
    showTimeline();
    form.requestSubmit();
  }

  /** Review the draft with a `change` of all its moves, which the draft itself never gets. */
  function reviewWithChange(change) {
    nextReviewChange = change;
    form.requestSubmit();
  }

  function createActions() {
    const onMoves = (moves) => changeAndReview(() => draft.addMoves(moves));
    const showForm = (createSequenceForm) =>
      showStep(
        step,
        createSequenceForm(context, { startTime: draft.suggestNextTime(), onMoves, onBack: showTimeline }),
      );
    const sequenceButtons = [
      createButton(
        translate("Add a rotation"),
        () => showForm(createRotationForm),
        draft.moves.length ? "secondary" : "primary",
      ),
      createButton(translate("Add strips"), () => showForm(createStripsForm)),
    ];
    return createButtonRow(
      store.listFeatures("paddock").length
        ? sequenceButtons
        : createLinkButton(translate("Add paddock"), buildLink("feature", "paddock")),
      draft.moves.length > 0 && [
        createButton(translate("Postpone all by a day"), () =>
          reviewWithChange((plan) => plan.postponeMoves(1)),
        ),
        createButton(translate("Stop the plan"), () => reviewWithChange((plan) => plan.removeAllMoves())),
      ],
    );
  }

  function update() {
    const plan = poller.data;
    if (!draft.isModified) herd = store.findHerd(herdId) ?? herd;
    form.classList.toggle("unchanged", !draft.isModified);
    if (!plan) return patchChildren(content, createPlaceholder(poller));
    if (!form.isConnected) return;
    draft.mergeSavedMoves(plan.moves);
    if (!isMapFitted) map.fitHerd(herd, ...plan.moves.slice(0, moveCount).map((edit) => edit.geometry));
    isMapFitted = true;
    map.showOverlay(numberFences(draft.moves.slice(0, moveCount).map((move) => move.fence)));
    patchChildren(
      content,
      createWarnings(store, plan.warnings, (warning) => canEdit && createPlanRemedy(context, warning)),
      createSuspensionNotice(plan.suspended_moves, store.state.ranch),
      plan.moves.length > 0 && createStorageNotice(plan.stored_until, store.state.ranch, poller.isCurrent),
      canEdit && createActions(),
      createTimeline(draft, plan.current_edit, moveCount, canEdit && changeDraft),
      draft.moves.length > moveCount &&
        createButton(translate("Show later moves"), () => changeDraft(() => (moveCount += PAGE_SIZE))),
    );
  }

  const element = createStack(createViewHeader(title, buildLink("herd", herdId)), step);
  return { element, update, hasUnsavedChanges: () => draft.isModified };
}
