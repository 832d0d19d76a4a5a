// The console's own text for the API's warning codes. The API's text is written for programmers, in English.

import { formatNames } from "../format.js";
import { translate } from "../i18n.js";

// Each entry is (parameters) => text.
const WARNINGS = {
  far_from_herd: (parameters) =>
    translate("The fence is {distance_km} km from where the animals were last seen.", parameters),
  hazard_overlap: (parameters) => translate("The fence touches a hazard: {names}.", parameters),
  hazard_in_open_fence: (parameters) =>
    translate("An earlier fence stays open, and lets animals reach a hazard: {names}.", parameters),
  hazard_on_route: (parameters) =>
    translate("No fence keeps the animals from a hazard on their way: {names}.", parameters),
  hazard_nearby: (parameters) =>
    translate("During a move with poor GPS, an animal can reach a hazard: {names}.", parameters),
  unfenced_walk: ({ reason }) =>
    reason === "fences_do_not_join"
      ? translate("The two fences do not join. Without a corridor, animals are unfenced until they walk in.")
      : translate(
          "The previous fence ends at once. Animals outside the new one are unfenced until they walk in.",
        ),
  no_handover: (parameters) =>
    translate(
      "{count} collar cannot keep its previous fence open, so its animal is unfenced until it walks in.|{count} collars cannot keep their previous fence open, so their animals are unfenced until they walk in.",
      parameters,
    ),
  animals_outside: (parameters) =>
    translate(
      "{count} animal is outside this fence, which holds it only once it has walked in.|{count} animals are outside this fence, which holds each only once it has walked in.",
      parameters,
    ),
  may_still_switch: (parameters) =>
    translate(
      "{count} collar still stores a cancelled move, and switches unless the change reaches it first.|{count} collars still store a cancelled move, and switch unless the change reaches them first.",
      parameters,
    ),
  fence_removed: () => translate("No fence will hold these animals."),
  handover_stays_open: () =>
    translate(
      "These collars already have this fence, so the previous one stays open until the animals walk in.",
    ),
  keeps_fence: () => translate("The retired collar keeps its fence, so take it off the animal."),
  drops_suspended_moves: () =>
    translate("The emergency release suspended these moves. Undoing it will no longer resume them."),
  keeps_suspended_moves: () =>
    translate(
      "The emergency release suspended these moves. They resume if it is undone before the next move.",
    ),
  paddock_changed: (parameters) =>
    translate("{name} was redrawn, but planned moves still have its former outline.", parameters),
  strip_outside_paddock: (parameters) =>
    translate("Planned strips reach beyond the new outline of {name}.", parameters),
  paddock_deleted: (parameters) =>
    translate("{name} is deleted from the map, but planned moves still go there.", parameters),
  replaces_individual_fences: () => translate("This ends the separate fence of penned animals."),
  restores_fences: (parameters) =>
    translate(
      "{count} animal returns to the fence in the server's backup.|{count} animals return to the fence in the server's backup.",
      parameters,
    ),
  releases_retired_collars: (parameters) =>
    translate(
      "{count} retired collar also loses its fence, if it reports.|{count} retired collars also lose their fence, if they report.",
      parameters,
    ),
  leaves_boundary: () => translate("The fence reaches beyond the ranch's boundary."),
  overlaps_other_ranch: () => translate("The fence overlaps the fence of a herd of another ranch."),
  overlaps_herd: (parameters) => translate("The fence overlaps the fence of {other_herd_id}.", parameters),
  no_water: () => translate("None of the ranch's water points is inside this fence."),
  acute_corner: () => translate("An animal can be trapped in a sharp corner."),
  narrow_corridor: () => translate("Part of the fence is too narrow for animals."),
  clock_change: () => translate("The clocks change at that hour. Check the time of this move."),
};

export function describeWarning({ code, message, parameters }) {
  const names = parameters.names && formatNames(parameters.names);
  return WARNINGS[code]?.({ ...parameters, names }) ?? message;
}
