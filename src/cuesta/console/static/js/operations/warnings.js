// Shows the API's warnings, in its order: the worst first.

import { createButton, createCaption, createNotice } from "../components.js";
import { showDialog } from "../dialogs.js";
import { createElement } from "../dom.js";
import { formatDateTime, formatNames, joinDetails } from "../format.js";
import { createConsent } from "../forms.js";
import { translate } from "../i18n.js";
import { createIcon } from "../symbols.js";
import { describeAnimals } from "./change-summary.js";
import { describeWarning } from "./warning-texts.js";

const TONES = { danger: "bad", caution: "waiting", note: "neutral" };
// The summary of the change set says the same in more detail.
const CHANGE_SET_CODES = ["drops_moves", "keeps_individual_fences"];
const MAX_LISTED_MOVE_COUNT = 2;

export const isRisk = (warning) => warning.severity !== "note";

/** `createRemedy(warning)` can return a button that removes the risk. */
export function createWarnings(store, warnings, createRemedy) {
  return warnings
    .filter(({ code }) => !CHANGE_SET_CODES.includes(code))
    .map((warning) => createWarningNotice(warning, describeSubject(store, warning), createRemedy?.(warning)));
}

/** Show the warnings of a move or a herd whose name stands beside them. */
export function createMarks(warnings) {
  return warnings.map((warning) => createWarningNotice(warning));
}

/** Create the first fields of a form that saves an operation. It cannot be sent until its risks are accepted. */
export function createRiskReview({ store, map }, warnings, createRemedy) {
  map.markProblems(warnings.flatMap((warning) => warning.locations));
  const count = warnings.filter(isRisk).length;
  return [
    createWarnings(store, warnings, createRemedy),
    count > 0 && createConsent(translate("I accept this risk|I accept these risks", { count })),
  ];
}

export function createAllClear(warnings) {
  const isClear = warnings.every((warning) => !isRisk(warning) && CHANGE_SET_CODES.includes(warning.code));
  return isClear && createNotice("good", translate("No warnings"));
}

/** Collars report and colleagues change the map between a dry run and the save, so risks can be new. */
export function showUnreviewedRisks(store, reviewedWarnings, savedWarnings = []) {
  const getKey = ({ code, herd_id, parameters }) => JSON.stringify([code, herd_id, parameters.names]);
  const reviewedKeys = new Set(reviewedWarnings.map(getKey));
  const warnings = savedWarnings.filter((warning) => isRisk(warning) && !reviewedKeys.has(getKey(warning)));
  if (!warnings.length) return Promise.resolve();
  return showDialog(translate("Saved, with a new warning"), (closeDialog) => [
    createWarnings(store, warnings),
    createButton(translate("Close"), closeDialog),
  ]);
}

export function describeMoves(moves, ranch) {
  const describeMove = ({ paddock_name: name, activate_at: time }) => {
    const when = time ? formatDateTime(time, ranch) : translate("Now");
    return name ? `${name} (${when})` : when;
  };
  return formatNames(moves.map(describeMove), MAX_LISTED_MOVE_COUNT);
}

function createWarningNotice(warning, subject, remedy) {
  return createElement(
    `div.notice.risk.${TONES[warning.severity]}`,
    { "data-code": warning.code },
    createIcon(isRisk(warning) ? "bad" : "neutral"),
    createElement("div.risk-body", {}, createCaption(describeWarning(warning), [subject]), remedy),
  );
}

function describeSubject(store, { herd_id: herdId, moves, dev_euis: devEuis }) {
  return joinDetails(
    herdId,
    devEuis.length > 0 && describeAnimals(store, devEuis),
    describeMoves(moves, store.state.ranch),
  );
}
