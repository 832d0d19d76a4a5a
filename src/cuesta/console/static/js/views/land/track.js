// Where an animal was, with the fence that its collar had at each position.

import {
  createButton,
  createButtonRow,
  createEmptyState,
  createFacts,
  createHint,
  createList,
  createPlaceholder,
  createRow,
  createSection,
  createStack,
  createViewHeader,
} from "../../components.js";
import { downloadFile } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatDateTime, formatDuration } from "../../format.js";
import { createField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { convertToPoint } from "../../map/coordinates.js";
import { getAnimalName } from "../../status.js";
import { Period } from "./period.js";

const EXPORT_FORMATS = { gpx: "GPX", geojson: "GeoJSON", csv: "CSV" };
const MAX_LISTED_GAP_COUNT = 50;

export function createTrackView(context, devEui) {
  const { api, store, map, signal, buildLink } = context;
  const collar = store.findCollar(devEui);
  const name = collar ? getAnimalName(collar) : devEui;
  const period = new Period(context, 1);
  const query = { by_animal: true };
  const poller = period.startPoller(["collars", devEui, "positions"], query);
  const slider = createElement("input", { type: "range", min: 0, max: 0, oninput: update });
  const sliderField = createField(translate("Time"), slider);
  const details = createStack();
  let shownTrack = null;
  map.hidePresent(signal);
  signal.addEventListener("abort", () => map.showShapes("track", []));

  function showTrack(track) {
    const isAtEnd = !shownTrack || slider.value === slider.max;
    const shapes = track ? listTrackShapes(track) : [];
    map.showShapes("track", shapes);
    if (!shownTrack?.items.length) map.fitGeometries(shapes.map((shape) => shape.geometry));
    slider.max = Math.max(0, (track?.items.length ?? 0) - 1);
    if (isAtEnd) slider.value = slider.max;
    shownTrack = track;
  }

  function createExportButton([suffix, format]) {
    const path = ["collars", devEui, `positions.${suffix}`];
    return createButton(format, () => downloadFile(api, path, `${name}.${suffix}`, { ...query, ...period.query }));
  }

  function update() {
    const track = poller.data;
    if (track !== shownTrack) showTrack(track);
    const item = track?.items[slider.value];
    const fence = track?.fences.find((each) => each.version === item?.fence_version);
    sliderField.hidden = !item;
    map.showOverlay([
      { geometry: item && convertToPoint(item.position), style: "highlight" },
      { geometry: fence?.geometry, style: "track_fence" },
    ]);
    if (!track) return patchChildren(details, createPlaceholder(poller));
    const { ranch } = store.state;
    patchChildren(
      details,
      item ? createPositionFacts(ranch, item, fence) : createEmptyState(translate("No position in this period.")),
      item && createGapSection(ranch, track.gaps),
      item && createSection(translate("Download"), createButtonRow(Object.entries(EXPORT_FORMATS).map(createExportButton))),
      createHint(translate("Positions are kept since {time}.", { time: formatDateTime(track.kept_since, ranch) })),
    );
  }

  const header = createViewHeader(translate("Track of {name}", { name }), collar ? buildLink("animal", devEui) : buildLink("stolen"));
  return { element: createStack(header, period.element, sliderField, details), update };
}

/** No line crosses a gap. */
function listTrackShapes({ items, fences }) {
  const segments = [];
  for (const { position, follows_gap: followsGap } of items) {
    if (followsGap || !segments.length) segments.push([]);
    segments.at(-1).push([position.longitude, position.latitude]);
  }
  const ends = segments.flatMap((coordinates) => [coordinates[0], coordinates.at(-1)]);
  return [
    ...ends.map((coordinates) => ({ geometry: { type: "Point", coordinates }, style: "track_point" })),
    ...segments
      .filter((coordinates) => coordinates.length > 1)
      .map((coordinates) => ({ geometry: { type: "LineString", coordinates }, style: "track" })),
    ...fences.map(({ geometry }) => ({ geometry, style: "reference" })),
  ];
}

function createPositionFacts(ranch, item, fence) {
  const fenceName = fence ? (fence.paddock_name ?? translate("Drawn fence")) : translate("No confirmed fence");
  return createFacts(
    [translate("Position at"), formatDateTime(item.time, ranch)],
    [translate("Fence"), fenceName],
    [translate("Collar"), item.dev_eui],
  );
}

function createGapSection(ranch, gaps) {
  const rows = gaps.slice(-MAX_LISTED_GAP_COUNT).map(({ started_at: start, ended_at: end }) =>
    createRow({
      title: translate("No position for {duration}", {
        duration: formatDuration((Date.parse(end) - Date.parse(start)) / 1000),
      }),
      details: [translate("From {time}", { time: formatDateTime(start, ranch) })],
    }),
  );
  const title = translate("{count} gap|{count} gaps", { count: gaps.length });
  return rows.length > 0 && createSection(title, createList(rows));
}
