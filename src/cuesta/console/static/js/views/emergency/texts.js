// What the views of a release across ranches share: its texts, its lists and its shapes on the map.

import { createHint, createList, createNotice, createRow, createToneIcon } from "../../components.js";
import { formatAnimalCount, formatDateTime, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { convertToPoint } from "../../map/coordinates.js";
import { getAuthorName } from "../../roles.js";

export const MAX_ROW_COUNT = 100;
const MAX_MARKER_COUNT = 2_000;

const SEVERITY_TONES = { danger: "bad", caution: "waiting", note: "neutral" };
// Each entry is (parameters) => text.
const WARNINGS = {
  ranches_failed: (parameters) =>
    translate("It has failed in {count} ranch.|It has failed in {count} ranches.", parameters),
  herds_found_in_area: (parameters) =>
    translate(
      "{count} herd has turned up in the area, and is not released.|{count} herds have turned up in the area, and are not released.",
      parameters,
    ),
  herds_unlocated: (parameters) =>
    translate(
      "{count} herd of unknown position is not released. It may be in the area.|{count} herds of unknown position are not released. They may be in the area.",
      parameters,
    ),
  herds_approaching: (parameters) =>
    translate(
      "{count} other herd has a planned move into the area.|{count} other herds have a planned move into the area.",
      parameters,
    ),
  no_herds: () => translate("No herd is selected."),
  hazard_remains: (parameters) =>
    translate(
      "The area is still a hazard, and {count} herd has its fence in it.|The area is still a hazard, and {count} herds have their fence in it.",
      parameters,
    ),
  ranches_pending: (parameters) =>
    translate(
      "It is saved, and still has to reach {count} busy ranch.|It is saved, and still has to reach {count} busy ranches.",
      parameters,
    ),
  herds_left_alone: (parameters) =>
    translate(
      "{count} herd has had a change since, and keeps it.|{count} herds have had a change since, and keep it.",
      parameters,
    ),
};

export function createWarningNotices({ warnings }) {
  return warnings.map(({ code, severity, parameters, message }) =>
    createNotice(SEVERITY_TONES[severity], WARNINGS[code]?.(parameters) ?? message),
  );
}

export function describeOrigin(release) {
  return joinDetails(getAuthorName(release.author), formatDateTime(release.created_at, {}));
}

export function describeStage(release) {
  const undo = release.undone_at && translate("Undone by {name}", { name: getAuthorName(release.undone_by) });
  const end = release.ended_at && translate("Hazard ended by {name}", { name: getAuthorName(release.ended_by) });
  return joinDetails(undo, release.is_hazard ? translate("The area is a hazard") : end);
}

export function describeTotals({ herds, collar_count: collarCount, ranch_count: ranchCount }) {
  return joinDetails(
    translate("{count} herd|{count} herds", { count: herds.length }),
    formatAnimalCount(collarCount),
    translate("{count} ranch|{count} ranches", { count: ranchCount }),
  );
}

/** Show the first rows of a list that can have thousands. */
export function createLimitedList(items, createItemRow, totalCount = items.length) {
  const rows = items.slice(0, MAX_ROW_COUNT).map(createItemRow);
  const count = totalCount - rows.length;
  return [createList(rows), count > 0 && createHint(translate("{count} more", { count }))];
}

export function createHerdRow({ store, buildLink }, herd, { tone, detail, trailing, isLink = true }) {
  return createRow({
    href: isLink && buildLink("ranches", herd.ranch_id, "herd", herd.herd_id),
    leading: createToneIcon(tone),
    title: herd.herd_id,
    details: [joinDetails(store.getRanchName(herd.ranch_id), formatAnimalCount(herd.collar_count)), detail],
    trailing,
  });
}

export function listAreaShapes(geometry) {
  return (geometry?.coordinates ?? []).map((coordinates) => ({
    geometry: { type: "Polygon", coordinates },
    style: "hazard",
  }));
}

/** `getStyle(item)` returns a key of SHAPE_STYLES. An item without a position has no marker. */
export function listMarkers(items, getStyle) {
  return items
    .filter((item) => item.position)
    .slice(0, MAX_MARKER_COUNT)
    .map((item) => ({ geometry: convertToPoint(item.position), style: getStyle(item) }));
}
