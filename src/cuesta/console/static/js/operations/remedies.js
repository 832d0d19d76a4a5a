// Operations that remove the risk of a saved pending move.

import { createButton } from "../components.js";
import { translate } from "../i18n.js";
import { reviewInDialog } from "./review.js";

/** Return a button for `warning`, if it is about a whole herd's pending moves and has a remedy. */
export function createPlanRemedy(context, warning, onSaved) {
  if (warning.dev_euis.length || !warning.moves[0]?.activate_at) return null;
  const createRemedyButton = (title, buildRequest) =>
    createButton(title, () =>
      reviewInDialog(context, {
        title,
        submitLabel: translate("Save plan"),
        herd: context.store.findHerd(warning.herd_id),
        buildRequest: async () => buildRequest(await context.api.get(["herds", warning.herd_id, "plan"])),
        onSaved,
      }),
    );
  if (warning.code === "paddock_changed")
    return createRemedyButton(translate("Update the moves"), (plan) => buildUpdate(plan, warning));
  if (warning.parameters.reason === "fences_do_not_join")
    return createRemedyButton(translate("Add a corridor"), (plan) =>
      buildTransit(context.store, plan, warning),
    );
  return null;
}

function buildUpdate(plan, { parameters: { paddock_id: paddockId } }) {
  const moves = plan.moves.map(({ id, activate_at, urgent, handover, warnings }) => {
    const isOutdated = warnings.some(
      ({ code, parameters }) => code === "paddock_changed" && parameters.paddock_id === paddockId,
    );
    return { id, activate_at, urgent, handover, paddock_id: isOutdated ? paddockId : undefined };
  });
  const body = { version: plan.version, moves, suspended_moves: plan.suspended_moves };
  return { method: "PUT", path: ["herds", plan.herd_id, "plan"], body };
}

/** The corridor leads to the first of the warning's moves. */
function buildTransit(store, plan, warning) {
  const move = plan.moves.find((each) => each.activate_at === warning.moves[0].activate_at);
  if (!move) throw new Error(translate("Not saved: someone else changed this meanwhile."));
  const { geometry, paddock_name, activate_at } = move;
  const paddock = store
    .listFeatures("paddock")
    .find(
      (each) =>
        each.name === paddock_name &&
        JSON.stringify(each.geometry.coordinates) === JSON.stringify(geometry.coordinates),
    );
  const fence = paddock ? { paddock_id: paddock.id } : { geometry, paddock_name };
  return {
    path: ["transit-moves"],
    body: { herd_id: plan.herd_id, ...fence, activate_at, scheduled_moves: "keep" },
  };
}
