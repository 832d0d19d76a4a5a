// Text for the statuses and notes of a preview.

import { formatPercent, joinDetails } from "../format.js";
import { translate } from "../i18n.js";
import { IMPORT_PROBLEMS } from "./import-problems.js";

// The labels are in the order of a preview's list.
export const STATUS_LABELS = {
  unusable: translate("Unusable"),
  changed: translate("Changed"),
  repaired: translate("Repaired"),
  merged: translate("Cut out"),
  skipped: translate("Skipped"),
  new: translate("New"),
  unchanged: translate("Unchanged"),
};

const NOTES = {
  left_out: () => translate("You left it out."),
  ignored_member: (parameters) => translate("{name} was not read.", parameters),
  ignored_sheet: (parameters) =>
    translate("{name} was not read: it is hidden or has no known header.", parameters),
  hidden_rows: (parameters) =>
    translate(
      "Hidden or filtered rows of {name} are read too: {count} from line {line_number}. Delete them to leave them out.",
      parameters,
    ),
  ignored_overlay: (parameters) => translate("The image or link “{name}” was not read.", parameters),
  missing_wal: () =>
    translate("If the GeoPackage was open when it was copied, its latest changes are missing."),
  datum_accuracy: (parameters) =>
    parameters.accuracy_m === null
      ? translate("The conversion from {name} can be metres off.", parameters)
      : translate("Positions converted from {name} can be about {accuracy_m} m off.", parameters),
  inferred_name_column: (parameters) =>
    translate("The names come from the column {name}. Choose another below if that is wrong.", parameters),
  no_ear_tag_column: () => translate("No column was read as the ear tags. If there is one, choose it below."),
  ranch_created: (parameters) => translate("The ranch {name} is created.", parameters),

  no_geometry: () => translate("It has no position."),
  open_line: () => translate("An open line. If it is a road, import it as a hazard."),
  point: () => translate("A point. If it is a trough, import it as a water point."),
  sliver: () => translate("This part is too narrow for a fence."),
  inner_boundary: (parameters) =>
    translate(
      "It lies inside {name}. To keep animals out of it, import it as an exclusion zone.",
      parameters,
    ),
  exclusion_zone: (parameters) => translate("An exclusion zone of {name}.", parameters),
  closed_line: (parameters) => translate("Closed with a straight edge of {gap_m} m.", parameters),
  repaired: () => translate("Its boundary had crossing edges or parts that are too thin."),
  reduced_corners: (parameters) => translate("Simplified from {count} corners.", parameters),
  thinned: (parameters) => translate("Simplified, which moves it by up to {deviation_m} m.", parameters),
  large_loss: ({ fraction }) =>
    translate("It loses {percent} of its area. Consider dividing it.", { percent: formatPercent(fraction) }),
  renamed: () => translate("Renamed, because its name is repeated or too long."),
  name_kept: (parameters) => translate("The file calls it {name}. It keeps its name.", parameters),
  hazard_conflict: (parameters) =>
    joinDetails(translate("It touches a present or planned fence of {herd_id}", parameters), parameters.name),
  replaces: () => translate("It replaces the saved shape of this name."),

  retired: () => translate("This collar is retired, and stays so."),
  repeated_scan: (parameters) => translate("It repeats line {line_number}.", parameters),
  reactivated: () => translate("This retired collar becomes active again."),
  herd_spelling: (parameters) => translate("The file spells the herd “{name}”.", parameters),
  herd_changed: (parameters) => translate("It leaves the herd {name}.", parameters),
  ear_tag_changed: (parameters) =>
    parameters.name ? translate("Its ear tag was {name}.", parameters) : translate("It had no ear tag."),
  formatted_ear_tag: () => translate("Check the ear tag: it looks like a formatted number."),
  restored_ear_tag: (parameters) => translate("A spreadsheet saved this ear tag as {value}.", parameters),
  fence_removed: () => translate("Its fence is removed: that herd has none."),
  fence_changed: ({ name }) => joinDetails(translate("It gets that herd's fence"), name),
  penned: () => translate("It keeps its own fence."),
  herd_created: (parameters) =>
    parameters.copied_from
      ? translate("The new herd {herd_id} gets the fence and plan of {copied_from}.", parameters)
      : translate("The new herd {herd_id} has no fence yet.", parameters),
  lose_moves: (parameters) =>
    translate(
      "Collars that leave {herd_id} lose {count} planned move.|Collars that leave {herd_id} lose {count} planned moves.",
      parameters,
    ),
  gain_moves: (parameters) =>
    translate(
      "Collars that join {herd_id} get {count} planned move.|Collars that join {herd_id} get {count} planned moves.",
      parameters,
    ),
  key_changed: () => translate("Its key changes."),
};

export function describeNote(note) {
  return (NOTES[note.code] ?? IMPORT_PROBLEMS[note.code])?.(note.parameters, note) ?? note.message;
}
