// Operations on a whole herd that need no drawing.

import { createParagraph } from "../../components.js";
import { formatAnimalCount } from "../../format.js";
import { createField, createIdField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { promptAndReview, reviewInDialog } from "../../operations/review.js";
import { describeAuthor, getChangeName } from "../../status.js";

export function reviewUndo(context, herd) {
  reviewInDialog(context, {
    title: translate("Undo the last change of {id}", herd),
    submitLabel: translate("Undo change"),
    variant: "danger",
    herd,
    buildRequest: () => ({ path: ["herds", herd.id, "undo"] }),
    createDetails: ({ reverted_change: change }) =>
      createParagraph(`${getChangeName(change)}: ${describeAuthor(change, context.store.state.ranch)}`),
  });
}

export function reviewRemoval(context, herd) {
  const body = { herd_id: herd.id, geometry: null, urgent: true, scheduled_moves: "keep" };
  reviewInDialog(context, {
    title: translate("Remove the fence of {id}", herd),
    submitLabel: translate("Remove fence"),
    variant: "danger",
    herd,
    buildRequest: () => ({ path: ["edits"], body }),
  });
}

export function reviewDeletion(context, herd) {
  reviewInDialog(context, {
    title: translate("Delete {name}", { name: herd.id }),
    submitLabel: translate("Delete"),
    variant: "danger",
    buildRequest: () => ({ method: "DELETE", path: ["herds", herd.id] }),
    createDetails: () => createParagraph(translate("The empty herd leaves the list. Its proofs are kept.")),
    onSaved: () => context.navigate("herds"),
  });
}

export function promptForRename(context, herd) {
  function createOperation(formData) {
    const body = { id: formData.get("id").trim() };
    return {
      submitLabel: translate("Rename"),
      buildRequest: () => ({ method: "PATCH", path: ["herds", herd.id], body }),
      createDetails: () =>
        createParagraph(translate("The herd will be called {id}. It keeps its fence and its plan.", body)),
      onSaved: () => context.navigate("herd", body.id),
    };
  }
  promptAndReview(
    context,
    translate("Rename {id}", herd),
    createOperation,
    createIdField(translate("Name"), herd.id),
  );
}

export function promptForMerge(context, herd) {
  function createOperation(formData) {
    const target = formData.get("target");
    const parameters = { source: herd.id, target, animals: formatAnimalCount(herd.collar_count) };
    return {
      submitLabel: translate("Merge"),
      herd: context.store.findHerd(target),
      // The review names the animals that would lose their fence.
      buildRequest: () => ({
        path: ["herds", target, "merge"],
        body: { herd_ids: [herd.id], confirm_fence_removal: true },
      }),
      createDetails: () =>
        createParagraph(
          translate("{source} ({animals}) becomes part of {target}, and follows its plan.", parameters),
        ),
      onSaved: () => context.navigate("herd", target),
    };
  }
  const options = context.store.state.herds.filter(({ id }) => id !== herd.id).map(({ id }) => [id, id]);
  const field = createField(translate("Into the herd"), createSelect({ name: "target" }, options));
  promptAndReview(context, translate("Merge {id}", herd), createOperation, field);
}
