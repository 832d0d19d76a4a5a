// The ranch's saved paddocks, hazards and water points.

import {
  createButtonRow,
  createEmptyState,
  createLinkButton,
  createList,
  createRow,
  createRowValue,
  createSection,
  createStack,
} from "../../components.js";
import { createDownloadButton } from "../../dialogs.js";
import { patchChildren } from "../../dom.js";
import { FEATURE_KINDS } from "../../feature-kinds.js";
import { formatArea } from "../../format.js";
import { translate } from "../../i18n.js";

const EXPORT_FORMATS = { kml: "KML", geojson: "GeoJSON" };

export function createPaddocksView(context) {
  const { api, store, map, buildLink, canEdit } = context;
  const element = createStack();
  map.fitRanch();

  function update() {
    const exportButtons = Object.entries(EXPORT_FORMATS).map(([suffix, format]) =>
      createDownloadButton(
        translate("Export {format}", { format }),
        api,
        ["exports", `map.${suffix}`],
        `${store.state.ranch.id}.${suffix}`,
      ),
    );
    patchChildren(
      element,
      createLinkButton(translate("Grazing"), buildLink("grazing")),
      createButtonRow(
        canEdit && createLinkButton(translate("Import file"), buildLink("paddock-import")),
        exportButtons,
      ),
      Object.keys(FEATURE_KINDS).map((kind) => createKindSection(context, kind)),
    );
  }

  return { element, update };
}

function createKindSection({ store, buildLink, canEdit }, kind) {
  const { heading, addLabel, emptyText } = FEATURE_KINDS[kind];
  const rows = store.listFeatures(kind).map(({ id, label, area_ha: areaHa, release_id: releaseId }) =>
    createRow({
      href: canEdit && !releaseId && buildLink("feature", kind, id),
      title: label,
      details: [releaseId && translate("Only the cooperative can end this hazard.")],
      trailing: areaHa !== null && createRowValue(formatArea(areaHa)),
    }),
  );
  return createSection(
    heading,
    canEdit &&
      createLinkButton(addLabel, buildLink("feature", kind), kind === "paddock" ? "primary" : "secondary"),
    rows.length ? createList(rows) : createEmptyState(emptyText),
  );
}
