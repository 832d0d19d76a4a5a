// A ranch's page and its routes.

import { createLinkButton } from "../components.js";
import { createElement } from "../dom.js";
import { formatTime } from "../format.js";
import { translate } from "../i18n.js";
import { RanchMap } from "../map/ranch-map.js";
import { RanchStore } from "../ranch-store.js";
import { hasRole } from "../roles.js";
import { buildHref } from "../router.js";
import { RANCH_ROUTES } from "./routes.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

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
    return { session, api, store, map, buildLink, canEdit };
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
    backHref: hasRole(context.session.identity, "administrator") && buildHref(),
    action: releaseHref && createLinkButton(translate("Emergency"), releaseHref, "emergency"),
  });
  const releaseText = translate("Emergency release: {count} herd|Emergency release: {count} herds", {
    count,
  });
  return [topBar, count > 0 && createElement("a.banner", { href: releaseHref }, releaseText)];
}

/** A tap on an animal opens its page, unless the view has its own `onAnimalTap` or handles all taps. */
function onOpenView({ map, signal, buildLink }, route, view) {
  const openAnimal = (collar) => location.assign(buildLink("animal", collar.dev_eui));
  if (!route.handlesMapTaps) map.addAnimalListener(view.onAnimalTap ?? openAnimal, signal);
}
