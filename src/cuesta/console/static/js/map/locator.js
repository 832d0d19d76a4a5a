// Ways to position the map: the device's location, and a prompt for a map that has nothing to show yet.

import { createButton, createButtonRow, createIconButton, createLinkButton } from "../components.js";
import { confirmAction, showErrorDialog } from "../dialogs.js";
import { createElement } from "../dom.js";
import { createInputField } from "../forms.js";
import { translate } from "../i18n.js";
import { convertToPoint, parseCoordinates } from "./coordinates.js";

function locateDevice(onPoint) {
  const advice = translate("Allow this site to use your location in the browser's settings, and try again.");
  navigator.geolocation.getCurrentPosition(
    ({ coords }) => onPoint(convertToPoint(coords)),
    () => showErrorDialog(translate("Your location is not available"), new Error(advice)),
    { enableHighAccuracy: true, timeout: 20_000 },
  );
}

export function promptForCoordinates(onPoint) {
  confirmAction(
    {
      title: translate("Enter coordinates"),
      submitLabel: translate("Show on the map"),
      variant: "primary",
      onConfirm: (formData) => onPoint(parseCoordinates(formData.get("coordinates"))),
    },
    createInputField(translate("Latitude and longitude"), { name: "coordinates", placeholder: "40.2, -4.5" }),
  );
}

export function createLocateButton(map) {
  const showLocation = () => locateDevice((point) => map.showDeviceLocation(point));
  return createIconButton("locate", translate("Show my location"), showLocation);
}

/** `importHref` leads to the file import, if the user may import. */
export function createLocationPrompt(map, { title, importHref }) {
  const showLocation = () => locateDevice((point) => map.showDeviceLocation(point));
  const showCoordinates = () => promptForCoordinates((point) => map.fitGeometries([point]));
  return createElement(
    "div.map-prompt.stack",
    {},
    createElement("h2", {}, title),
    createButtonRow(
      createButton(translate("Use my location"), showLocation, "primary"),
      createButton(translate("Enter coordinates"), showCoordinates),
      importHref && createLinkButton(translate("Import a map file"), importHref),
    ),
  );
}
