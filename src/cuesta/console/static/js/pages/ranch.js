// A ranch's page and its routes.

import { createLinkButton } from "../components.js";
import { createElement } from "../dom.js";
import { formatTime } from "../format.js";
import { translate } from "../i18n.js";
import { RanchMap } from "../map/ranch-map.js";
import { RanchStore } from "../ranch-store.js";
import { hasRole } from "../roles.js";
import { buildHref } from "../router.js";
import { createAnimalView } from "../views/animals/animal.js";
import { createAnimalsView } from "../views/animals/animals.js";
import { createAnimalHistoryView } from "../views/animals/history.js";
import { createPenView } from "../views/animals/pen.js";
import { createCollarImportView } from "../views/collar-import.js";
import { GATEWAY_ROUTES } from "../views/gateways/routes.js";
import { createHerdView } from "../views/herds/herd.js";
import { createHerdsView } from "../views/herds/herds.js";
import { createHistoryView } from "../views/herds/history.js";
import { createMoveView } from "../views/herds/move.js";
import { createPaddockImportView } from "../views/paddock-import.js";
import { createFeatureView } from "../views/paddocks/feature.js";
import { createPaddocksView } from "../views/paddocks/paddocks.js";
import { createPlanView } from "../views/plan/plan.js";
import { createMoreView } from "../views/ranch/more.js";
import { createNotificationsView } from "../views/ranch/notifications.js";
import { createPeopleView } from "../views/ranch/people.js";
import { createReleaseView } from "../views/ranch/release.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

const TAB_LABELS = {
  herds: translate("Herds"),
  animals: translate("Animals"),
  paddocks: translate("Paddocks"),
  gateways: translate("Gateways"),
  more: translate("More"),
};
const EDITOR = { layout: "editor", role: "farmer", handlesMapTaps: true };
const ROUTES = {
  herds: { tab: "herds", createView: createHerdsView },
  herd: { tab: "herds", createView: createHerdView },
  move: { tab: "herds", createView: createMoveView, ...EDITOR },
  history: { tab: "herds", createView: createHistoryView, layout: "list" },
  plan: { tab: "herds", createView: createPlanView, handlesMapTaps: true },
  release: { tab: "herds", createView: createReleaseView, layout: "list", role: "farmer" },
  animals: { tab: "animals", createView: createAnimalsView },
  animal: { tab: "animals", createView: createAnimalView },
  "animal-history": { tab: "animals", createView: createAnimalHistoryView, layout: "list" },
  pen: { tab: "animals", createView: createPenView, ...EDITOR },
  "collar-import": { tab: "animals", createView: createCollarImportView, layout: "list", role: "farmer" },
  paddocks: { tab: "paddocks", createView: createPaddocksView },
  feature: { tab: "paddocks", createView: createFeatureView, ...EDITOR },
  "paddock-import": { tab: "paddocks", createView: createPaddockImportView, ...EDITOR },
  ...GATEWAY_ROUTES,
  more: { tab: "more", createView: createMoreView, layout: "list" },
  notifications: { tab: "more", createView: createNotificationsView, layout: "list" },
  people: { tab: "more", createView: createPeopleView, layout: "list", role: "owner" },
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
  return new TabbedPage({ tabLabels: TAB_LABELS, routes: ROUTES, createContext, renderHeader, onOpenView });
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
