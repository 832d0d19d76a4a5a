// One animal: where it was last seen and the state of its collar.

import { createEmptyState, createFacts, createNotice, createStack, createViewHeader } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatAge, formatDateTime, joinDetails } from "../format.js";
import { locateCollar } from "../map/coordinates.js";
import { CONTAINMENT_LABELS, STATUS_LABELS, describeCause, getAnimalName, needsVisit } from "../status.js";

const STATUS_TONES = { synced: "good", pending: "waiting", stored: "waiting", unassigned: "neutral" };

export function createAnimalView(context, devEui) {
  const { store, map, buildLink } = context;
  const findCollar = () => store.state.collars.find((collar) => collar.dev_eui === devEui);
  const element = createStack();
  if (findCollar()) map.fitGeometries([locateCollar(findCollar())]);

  function update() {
    const collar = findCollar();
    if (!collar) return patchChildren(element, createEmptyState("This collar is not registered."));
    map.showOverlay([{ geometry: locateCollar(collar), style: "highlight" }]);
    const tone = needsVisit(collar) ? "bad" : STATUS_TONES[collar.status];
    const title = joinDetails(STATUS_LABELS[collar.status], CONTAINMENT_LABELS[collar.containment]);
    patchChildren(
      element,
      createViewHeader(getAnimalName(collar), buildLink("animals")),
      createNotice(tone, title, describeCause(collar)),
      createCollarFacts(context, collar),
    );
  }

  return { element, update };
}

function createCollarFacts({ store, buildLink }, collar) {
  const { ranch } = store.state;
  const contactAt = collar.last_contact_at;
  return createFacts(
    ...Object.entries({
      Herd: createElement("a", { href: buildLink("herd", collar.herd_id) }, collar.herd_id),
      "Last heard": joinDetails(formatAge(contactAt, ranch), contactAt && formatDateTime(contactAt, ranch)),
      "Last position": collar.position ? createPositionLink(collar.position) : "Unknown",
      Gateway: collar.gateway_id,
      Battery: collar.battery_percent !== null && `${collar.battery_percent}%`,
      "Fence version": `${collar.confirmed_version || "None"} confirmed, ${collar.desired_version || "none"} assigned`,
      DevEUI: collar.dev_eui,
      Flags: collar.flags.join(", ").replaceAll("_", " "),
    }),
  );
}

/** A geo: link opens the phone's navigation application. */
function createPositionLink({ latitude, longitude }) {
  const degrees = [latitude.toFixed(5), longitude.toFixed(5)];
  return createElement("a", { href: `geo:${degrees.join(",")}` }, degrees.join(", "));
}
