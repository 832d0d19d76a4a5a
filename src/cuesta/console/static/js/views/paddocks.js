// The ranch's saved paddocks, hazards and water points.

import {
  createButtonRow,
  createEmptyState,
  createLinkButton,
  createList,
  createRow,
  createSection,
  createStack,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatArea } from "../format.js";
import { createDownloadButton } from "../forms.js";
import { FEATURE_KINDS } from "../ranch-store.js";

const EXPORT_LABELS = { kml: "Export KML", geojson: "Export GeoJSON" };
const EMPTY_TEXTS = {
  paddock: "Draw a paddock, or import your farm map.",
  hazard: "Mark roads and other hazards to be warned when a fence overlaps one.",
  water_point: "Mark water points to be warned when a fence contains none.",
};

export function createPaddocksView(context) {
  const { api, store, map, buildLink } = context;
  const element = createStack();
  map.fitRanch();

  function update() {
    const exportButtons = Object.entries(EXPORT_LABELS).map(([suffix, label]) =>
      createDownloadButton(
        label,
        api,
        ["exports", `paddocks.${suffix}`],
        `${store.state.ranch.id}.${suffix}`,
      ),
    );
    patchChildren(
      element,
      createButtonRow(createLinkButton("Import file", buildLink("paddock-import")), exportButtons),
      Object.keys(FEATURE_KINDS).map((kind) => createKindSection(context, kind)),
    );
  }

  return { element, update };
}

function createKindSection({ store, buildLink }, kind) {
  const { heading, noun } = FEATURE_KINDS[kind];
  const rows = store.state.features
    .filter((feature) => feature.kind === kind)
    .map(({ id, name, area_ha: areaHa }) =>
      createRow({
        href: buildLink("feature", kind, id),
        title: name,
        trailing: areaHa !== null && createElement("span.detail.row-value", {}, formatArea(areaHa)),
      }),
    );
  return createSection(
    heading,
    createLinkButton(`Add ${noun}`, buildLink("feature", kind), kind === "paddock" ? "primary" : "secondary"),
    rows.length ? createList(rows) : createEmptyState(EMPTY_TEXTS[kind]),
  );
}
