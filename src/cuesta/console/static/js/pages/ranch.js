// A ranch's page and its routes.

import {
  createBackLink,
  createButton,
  createIconButton,
  createLinkButton,
  createList,
  createRow,
} from "../components.js";
import { showDialog } from "../dialogs.js";
import { createElement } from "../dom.js";
import { distinguishNames, formatNames, formatTime } from "../format.js";
import { translate } from "../i18n.js";
import { RanchMap } from "../map/ranch-map.js";
import { Poller } from "../poller.js";
import { RanchStore } from "../ranch-store.js";
import { hasRole, ROLE_LABELS } from "../roles.js";
import { buildHref } from "../router.js";
import { RANCH_ROUTES } from "./routes.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

const BANNER_POLL_INTERVAL_MS = 300_000;
const LOST_DEVICE_BANNER_MS = 7 * 86_400_000;
const TAB_LABELS = {
  herds: translate("Herds"),
  animals: translate("Animals"),
  paddocks: translate("Paddocks"),
  gateways: translate("Gateways"),
  more: translate("More"),
};

export function createRanchPage(session, ranchId) {
  function createContext(signal, onChange) {
    const api = session.api.selectRanch(ranchId);
    const buildLink = (...segments) => buildHref("ranches", ranchId, ...segments);
    const canEdit = hasRole(session.identity, "farmer");
    const store = new RanchStore(api, ranchId, signal, onChange);
    const map = new RanchMap(signal, canEdit && buildLink("paddock-import"));
    const startOwnerPoller = (collection) =>
      hasRole(session.identity, "owner")
        ? new Poller({ load: () => api.listAll([collection]), intervalMs: BANNER_POLL_INTERVAL_MS, signal, onChange })
        : null;
    const [destinationPoller, memberPoller] = ["destinations", "people"].map(startOwnerPoller);
    return { session, api, store, map, buildLink, canEdit, destinationPoller, memberPoller };
  }
  return new TabbedPage({
    tabLabels: TAB_LABELS,
    routes: RANCH_ROUTES,
    createContext,
    renderHeader,
    onOpenView,
  });
}

function renderHeader(context) {
  const { ranch, herds = [] } = context.store.state ?? {};
  const releaseHref = context.canEdit && context.buildLink("release");
  const count = herds.filter((herd) => herd.is_released).length;
  const topBar = createTopBar(context, {
    title: ranch?.name ?? translate("Ranch"),
    detail: ranch && formatTime(ranch.time, ranch),
    leading: createRanchSwitch(context.session.identity),
    action: releaseHref && createLinkButton(translate("Emergency"), releaseHref, "emergency"),
  });
  const releaseText = translate("Emergency release: {count} herd|Emergency release: {count} herds", {
    count,
  });
  const releaseBanner = count > 0 && createElement("a.banner", { href: releaseHref }, releaseText);
  return [topBar, releaseBanner, createFailureBanner(context), createLostDeviceBanner(context)];
}

function createFailureBanner({ destinationPoller, buildLink }) {
  const destinations = destinationPoller?.data ?? [];
  const ids = destinations.filter((each) => each.is_failing || each.is_withheld).map((each) => each.id);
  const text = translate("Notifications are not arriving: {names}", { names: formatNames(ids) });
  return ids.length > 0 && createElement("a.banner", { href: buildLink("notifications") }, text);
}

function createLostDeviceBanner({ memberPoller, buildLink }) {
  const isRecent = (device) => Date.now() - Date.parse(device.revoked_elsewhere_at) < LOST_DEVICE_BANNER_MS;
  const names = (memberPoller?.data ?? []).filter(({ devices }) => devices.some(isRecent)).map(({ name }) => name);
  const text = translate("A device of {subject} was revoked in another ranch", { subject: formatNames(names) });
  return names.length > 0 && createElement("a.banner", { href: buildLink("people") }, text);
}

/** The staff switch on the cooperative's page, and a person with several ranches in a dialog. */
function createRanchSwitch(identity) {
  if (hasRole(identity, "observer")) return createBackLink(buildHref(), translate("Cooperative"));
  const title = translate("Switch ranch");
  const getTitle = distinguishNames(identity.ranches.map((each) => ({ id: each.ranch_id, name: each.ranch_name })));
  const createRanchRow = ({ ranch_id: id, ranch_name: name, role }) =>
    createRow({ href: buildHref("ranches", id), title: getTitle({ id, name }), details: [ROLE_LABELS[role]] });
  const showRanches = () =>
    showDialog(title, (closeDialog) => [
      createList(identity.ranches.filter((each) => each.ranch_id !== identity.ranch_id).map(createRanchRow)),
      createButton(translate("Close"), closeDialog),
    ]);
  return identity.ranches.length > 1 && createIconButton("switch", title, showRanches);
}

/** A tap on an animal opens its page, unless the view has its own `onAnimalTap` or handles all taps. */
function onOpenView({ map, signal, buildLink }, route, view) {
  const openAnimal = (collar) => location.assign(buildLink("animal", collar.dev_eui));
  if (!route.handlesMapTaps) map.addAnimalListener(view.onAnimalTap ?? openAnimal, signal);
}
