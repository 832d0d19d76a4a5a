// The warnings of the edits in a dry run.

import { createNotice, createWarning } from "../components.js";
import { createChoice } from "../forms.js";
import { translate } from "../i18n.js";
import { describeWarning } from "../problems.js";
import { getFenceName } from "../status.js";

// The summary of the change set says the same in more detail.
const CHANGE_SET_CODES = ["drops_moves", "keeps_individual_fences"];

/** Mark the warnings on the map, and return their notices for a form. */
export function showFenceWarnings(map, edits) {
  const warnings = edits
    .flatMap((edit) => edit.warnings.map((warning) => ({ ...warning, edit })))
    .filter(({ code }) => !CHANGE_SET_CODES.includes(code));
  const getPrefix = ({ edit }) => (edits.length > 1 ? `${getFenceName(edit)}: ` : "");
  const texts = new Set(warnings.map((warning) => getPrefix(warning) + describeWarning(warning)));
  map.markProblems(warnings.flatMap((warning) => warning.locations));
  return [
    texts.size ? [...texts].map(createWarning) : createNotice("good", translate("No warnings")),
    warnings.some((warning) => warning.code === "far_from_herd") &&
      createChoice({ type: "checkbox", required: true }, translate("The fence is meant to be this far away")),
  ];
}
