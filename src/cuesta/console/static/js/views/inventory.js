// The firmware, protocol and battery of the collars of a ranch, or of the whole fleet.

import {
  createButton,
  createEmptyState,
  createFacts,
  createHint,
  createList,
  createPlaceholder,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createViewHeader,
} from "../components.js";
import { downloadFile } from "../dialogs.js";
import { createElement, patchChildren } from "../dom.js";
import { formatCollarCount, formatNumber, formatPercent, joinDetails } from "../format.js";
import { createField, createSelect } from "../forms.js";
import { translate } from "../i18n.js";
import { getAnimalName } from "../status.js";

const POLL_INTERVAL_MS = 60_000;
const MAX_ROW_COUNT = 100;
const BATTERY_LEVELS_PERCENT = [15, 50];
const REPLACEMENT_QUERY = "needs_replacement=true";
const REPLACEMENT_REASONS = {
  low_battery: translate("Its battery is weak"),
  silent: translate("Not heard for three days"),
  not_receiving: translate("Reports but receives nothing"),
  implausible_position: translate("Reports impossible positions"),
};

export function createRanchInventoryView(context) {
  return createInventoryView(context, ["inventory"], (collar) => ({
    href: context.buildLink("animal", collar.dev_eui),
    location: collar.herd_id,
  }));
}

export function createFleetInventoryView(context) {
  return createInventoryView(context, ["collars"], (collar) => ({
    href: context.buildLink("ranches", collar.ranch_id, "animal", collar.dev_eui),
    location: joinDetails(collar.ranch_name, collar.herd_id),
  }));
}

function createInventoryView({ api, buildLink, startPoller }, listPath, locateCollar) {
  // The value of each option is a query string.
  let filter = REPLACEMENT_QUERY;
  const getQuery = () => Object.fromEntries(new URLSearchParams(filter));
  const summaryPoller = startPoller(() => api.get(["inventory", "summary"]), POLL_INTERVAL_MS);
  const listPoller = startPoller(() => api.get(listPath, { ...getQuery(), limit: MAX_ROW_COUNT }), POLL_INTERVAL_MS);
  const content = createStack();

  function selectFilter(event) {
    filter = event.target.value;
    listPoller.reset();
  }

  function renderCollars({ items, next_cursor: nextCursor }) {
    if (!items.length) return createEmptyState(translate("No collar matches."));
    const download = () => downloadFile(api, ["exports", "inventory.csv"], "inventory.csv", getQuery());
    return [
      createButton(translate("Download as CSV"), download),
      createList(items.map((collar) => createCollarRow(collar, locateCollar(collar)))),
      nextCursor && createHint(translate("The download has all the collars that match.")),
    ];
  }

  function update() {
    const summary = summaryPoller.data;
    if (!summary) return patchChildren(content, createPlaceholder(summaryPoller));
    const listCounts = (groups, describe) =>
      createFacts(...groups.map((group) => [describe(group), formatCollarCount(group.collar_count)]));
    patchChildren(
      content,
      createFacts(
        [translate("In service"), formatNumber(summary.collar_count)],
        [translate("To replace soon"), formatNumber(summary.replacement_count)],
      ),
      summary.collar_count > 0 && [
        createSection(translate("Protocols"), listCounts(summary.protocols, describeProtocol)),
        createSection(
          translate("Firmware"),
          listCounts(summary.firmware_versions, (group) => group.firmware_version ?? translate("Not reported")),
        ),
      ],
      createField(translate("Show"), createSelect({ onchange: selectFilter }, listFilters(summary), filter)),
      createElement(
        "div.stack",
        {},
        listPoller.data && !listPoller.error ? renderCollars(listPoller.data) : createPlaceholder(listPoller),
      ),
    );
  }

  return { element: createStack(createViewHeader(translate("Collars"), buildLink("more")), content), update };
}

function listFilters({ protocols, firmware_versions: versions }) {
  return [
    [REPLACEMENT_QUERY, translate("To replace soon")],
    ["", translate("All")],
    ...BATTERY_LEVELS_PERCENT.map((percent) => [
      `max_battery_percent=${percent}`,
      translate("Battery at most {percent}", { percent: formatPercent(percent / 100) }),
    ]),
    ...protocols.filter((each) => each.protocol).map((each) => [`protocol=${each.protocol}`, describeProtocol(each)]),
    ...versions
      .filter((each) => each.firmware_version)
      .map((each) => [`firmware_version=${each.firmware_version}`, describeFirmware(each)]),
  ];
}

function describeProtocol({ protocol }) {
  return protocol ? translate("Protocol {protocol}", { protocol }) : translate("Never heard");
}

function describeFirmware({ firmware_version: version }) {
  return version ? translate("Firmware {version}", { version }) : translate("Firmware not reported");
}

function createCollarRow(collar, { href, location }) {
  return createRow({
    href,
    title: getAnimalName(collar),
    details: [
      REPLACEMENT_REASONS[collar.replacement_reason],
      joinDetails(location, collar.animal_id && collar.dev_eui),
      joinDetails(describeProtocol(collar), describeFirmware(collar)),
    ],
    trailing: collar.battery_percent !== null && createRowValue(formatPercent(collar.battery_percent / 100)),
  });
}
