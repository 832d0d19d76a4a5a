// The review of an operation: a dry run names its result, and only that result is saved. If someone else has
// changed it meanwhile, the review shows who did and what the result is now.
//
// An operation is { title, submitLabel, buildRequest(), herd?, variant?, createDetails?(preview),
// checkPreview?(preview), createRemedy?(warning), onSaved?(result) }.
// `herd` is the herd as it was when the user began. A request is { method?, path, body?, query? }.

import {
  createButton,
  createErrorNotice,
  createNotice,
  createPlaceholder,
  createStack,
} from "../components.js";
import { showDialog } from "../dialogs.js";
import { setChildren } from "../dom.js";
import { formatTime } from "../format.js";
import { createForm, showStep } from "../forms.js";
import { translate } from "../i18n.js";
import { getAuthorName } from "../roles.js";
import { describeNextMove, getChangeName, getFenceName } from "../status.js";
import { createChangeSummary } from "./change-summary.js";
import { createRiskReview, showUnreviewedRisks } from "./warnings.js";

const CONFLICT_CODES = ["plan_changed", "stale_version"];

/** Show the review in `container`. Throw if the dry run is refused. */
export async function showReview(context, container, operation, onBack, isRepeated = false) {
  const { api, store, map, refreshData } = context;
  const request = { method: "POST", ...(await operation.buildRequest()) };
  const query = { ...request.query, dry_run: true };
  const preview = await map.markErrors(api.send(request.method, request.path, request.body, { query }));
  // This follows the dry run, so it includes every change that the preview does.
  const herd = operation.herd && (await api.get(["herds", operation.herd.id], { move_limit: 1 }));
  await operation.checkPreview?.(preview);
  if (!container.isConnected) return;

  async function saveOperation(_, saveOnce) {
    const query = { ...request.query, expected_changes: preview.changes?.digest };
    let result;
    try {
      result = await saveOnce(api, { ...request, query }, operation.title);
    } catch (error) {
      if (!CONFLICT_CODES.includes(error.code)) throw error;
      return showReview(context, container, operation, onBack, true);
    }
    await refreshData();
    await showUnreviewedRisks(store, preview.warnings, result?.warnings);
    operation.onSaved?.(result);
  }

  // The details can redraw the map, so they are created before the warnings mark it.
  const details = operation.createDetails?.(preview);
  const form = createForm(
    { ...operation, secondaryButton: createButton(translate("Go back"), onBack), onSubmit: saveOperation },
    herd?.last_change && herd.last_change.id !== operation.herd.last_change?.id
      ? createConflictNotice(herd, store.state.ranch)
      : isRepeated && createNotice("bad", translate("Not saved: the result has changed. Check it again.")),
    createRiskReview(context, preview.warnings, operation.createRemedy),
    details,
    preview.changes && createChangeSummary(store, preview.changes),
    herd && createKeptMoveNotice(herd, preview.changes, store.state.ranch),
  );
  showStep(container, form);
}

function createConflictNotice({ last_change: change, current_edit: edit, scheduled_edits: [next] }, ranch) {
  return createNotice(
    "bad",
    translate("{author} changed this herd at {time}", {
      author: getAuthorName(change.author),
      time: formatTime(change.created_at, ranch),
    }),
    translate("{change}. The fence is now: {fence}.", {
      change: getChangeName(change),
      fence: getFenceName(edit),
    }),
    next && describeNextMove(next, ranch),
    translate("Your change is not saved yet. Check its result below."),
  );
}

function createKeptMoveNotice({ scheduled_edits: [next] }, changes, ranch) {
  const isKept = next && !changes.dropped_moves.some((move) => move.edit_id === next.id);
  return (
    changes.fences.length > 0 &&
    isKept &&
    createNotice("neutral", translate("The plan continues."), describeNextMove(next, ranch))
  );
}

/** Review `operation` in a dialog. */
export function reviewInDialog(context, operation) {
  showDialog(operation.title, (closeDialog) => {
    const closeButton = createButton(translate("Close"), closeDialog);
    const container = createStack(createPlaceholder({}), closeButton);
    showReview(context, container, closeOnSave(operation, closeDialog), closeDialog).catch((error) =>
      setChildren(container, createErrorNotice(error), closeButton),
    );
    return container;
  });
}

/** Ask for `fields` in a dialog, then review the result of `createOperation(formData)` in it. */
export function promptAndReview(context, title, createOperation, ...fields) {
  showDialog(title, (closeDialog) => {
    function onSubmit(formData) {
      const operation = closeOnSave({ title, ...createOperation(formData) }, closeDialog);
      return showReview(context, container, operation, () => showStep(container, form));
    }
    const secondaryButton = createButton(translate("Go back"), closeDialog);
    const form = createForm({ submitLabel: translate("Review"), secondaryButton, onSubmit }, fields);
    const container = createStack(form);
    return container;
  });
}

function closeOnSave(operation, closeDialog) {
  function onSaved(result) {
    closeDialog();
    operation.onSaved?.(result);
  }
  return { ...operation, onSaved };
}
