// The events of all ranches, newest first, filtered by type, animal and time.

import { createRow, createStack, createToneIcon } from "../../components.js";
import { createElement } from "../../dom.js";
import { EVENT_TYPES } from "../../event-types.js";
import { formatDateTime, joinDetails } from "../../format.js";
import { createField, createInputField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { getAuthorName } from "../../roles.js";
import { createNewestList } from "../newest-list.js";

export function createEventsView(context) {
  const typeOptions = [
    ["", translate("All")],
    ...Object.entries(EVENT_TYPES).map(([type, { label }]) => [type, label]),
  ];
  const createFilter = (label, name, type) => createInputField(label, { name, type, required: false });
  const form = createElement(
    "form.stack",
    { oninput: () => list.restart(), onsubmit: (event) => event.preventDefault() },
    createElement(
      "div.field-row.even",
      {},
      createField(translate("Type"), createSelect({ name: "type" }, typeOptions)),
      createFilter(translate("Ear tag or DevEUI"), "search", "search"),
    ),
    createFilter(translate("From"), "since", "datetime-local"),
    createFilter(translate("Until"), "until", "datetime-local"),
  );
  const list = createNewestList(context, {
    loadPage: (limit) => context.api.get(["events"], { ...readSelection(form), order: "newest", limit }),
    createItemRow: (event) => createEventRow(context, event),
    emptyText: translate("No event matches."),
  });
  return { element: createStack(form, list.element), update: list.update };
}

// Ranches can lie in different time zones, so this page reads and shows times in that of the browser.
function readSelection(form) {
  const { type, search, since, until } = Object.fromEntries(new FormData(form));
  const convertTime = (localTime) => (localTime ? new Date(localTime).toJSON() : null);
  return {
    type: type || Object.keys(EVENT_TYPES),
    search: search.trim() || null,
    since: convertTime(since),
    until: convertTime(until),
  };
}

function createEventRow({ buildLink }, event) {
  const { details } = event;
  const { label, tone } = EVENT_TYPES[event.type];
  const otherName =
    details.gateway_name ?? details.gateway_id ?? details.destination_id ?? getAuthorName(details.author);
  return createRow({
    href: buildLink("ranches", event.ranch_id, ...getSubjectRoute(event)),
    leading: createToneIcon(tone),
    title: label,
    details: [
      joinDetails(event.ranch_name, event.herd_id, event.animal_id ?? event.dev_eui ?? otherName),
      formatDateTime(event.occurred_at, {}),
    ],
  });
}

function getSubjectRoute({ dev_eui: devEui, herd_id: herdId, details }) {
  if (devEui) return ["animal", devEui];
  if (herdId) return ["herd", herdId];
  if (details.gateway_id) return ["gateway", details.gateway_id];
  return details.destination_id ? ["notifications"] : [];
}
