// The collars that are marked as stolen, with where they were last heard.

import {
  createButton,
  createButtonRow,
  createCardHeader,
  createEmptyState,
  createFacts,
  createLinkButton,
  createParagraph,
  createPlaceholder,
  createStack,
  createViewHeader,
} from "../../components.js";
import { downloadFile } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatAge, formatDateTime, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { locateCollar } from "../../map/coordinates.js";
import { createNavigationLinks, formatPosition } from "../../map/position.js";
import { reviewInDialog } from "../../operations/review.js";
import { getAnimalName } from "../../status.js";

const POLL_INTERVAL_MS = 10_000;

export function createStolenView(context) {
  const { api, map, buildLink } = context;
  const poller = context.startPoller(() => api.listAll(["collars"], { stolen: true }), POLL_INTERVAL_MS);
  const content = createStack();
  let isMapFitted = false;

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const points = poller.data.map(locateCollar).filter(Boolean);
    map.showOverlay(points.map((geometry) => ({ geometry, style: "highlight" })));
    if (points.length && !isMapFitted) map.fitGeometries(points);
    isMapFitted ||= points.length > 0;
    const cards = poller.data.map((collar) => createStolenCard(context, collar));
    const hint = translate("No collar is marked as stolen. An animal's page has the button for that.");
    const download = () => downloadFile(api, ["exports", "status.csv"], "stolen.csv", { stolen: true });
    patchChildren(content, cards.length ? [cards, createButton(translate("Download as CSV"), download)] : createEmptyState(hint));
  }

  return { element: createStack(createViewHeader(translate("Stolen collars"), buildLink("more")), content), update };
}

function createStolenCard(context, collar) {
  const { ranch } = context.store.state;
  const position = locateCollar(collar)?.coordinates;
  return createElement(
    "div.card",
    {},
    createCardHeader(getAnimalName(collar), collar.animal_id && collar.dev_eui),
    createFacts(
      [translate("Marked as stolen"), formatDateTime(collar.stolen_at, ranch)],
      [
        translate("Last position"),
        position
          ? [joinDetails(formatPosition(position), formatAge(collar.position_at, ranch.time)), createNavigationLinks(position)]
          : translate("Unknown"),
      ],
    ),
    createButtonRow(
      createLinkButton(translate("Track"), context.buildLink("track", collar.dev_eui)),
      context.canEdit && createButton(translate("Stop recording"), () => confirmEnd(context, collar)),
    ),
  );
}

function confirmEnd(context, collar) {
  reviewInDialog(context, {
    title: translate("Stop recording the collar of {name}", { name: getAnimalName(collar) }),
    submitLabel: translate("Stop recording"),
    buildRequest: () => ({ method: "DELETE", path: ["collars", collar.dev_eui, "theft"] }),
    createDetails: () => createParagraph(translate("The collar stays retired until it is registered again.")),
  });
}
