// A ranch's page and its routes.

import { formatTime } from "../format.js";
import { translate } from "../i18n.js";
import { RanchMap } from "../map/ranch-map.js";
import { RanchStore } from "../ranch-store.js";
import { hasRole } from "../roles.js";
import { buildHref } from "../router.js";
import { createAnimalView } from "../views/animal.js";
import { createAnimalsView } from "../views/animals.js";
import { createCollarImportView } from "../views/collar-import.js";
import { createGatewaysView } from "../views/gateways.js";
import { createHerdView } from "../views/herd.js";
import { createHerdsView } from "../views/herds.js";
import { createHistoryView } from "../views/history.js";
import { createMoveView } from "../views/move.js";
import { createPaddockImportView } from "../views/paddock-import.js";
import { createFeatureView } from "../views/paddocks/feature.js";
import { createPaddocksView } from "../views/paddocks/paddocks.js";
import { createMoreView } from "../views/ranch/more.js";
import { createPeopleView } from "../views/ranch/people.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

const TAB_LABELS = {
  herds: translate("Herds"),
  animals: translate("Animals"),
  paddocks: translate("Paddocks"),
  gateways: translate("Gateways"),
  more: translate("More"),
};
const EDITOR = { layout: "editor", role: "farmer" };
const ROUTES = {
  herds: { tab: "herds", createView: createHerdsView },
  herd: { tab: "herds", createView: createHerdView },
  move: { tab: "herds", createView: createMoveView, ...EDITOR },
  history: { tab: "herds", createView: createHistoryView, layout: "list" },
  animals: { tab: "animals", createView: createAnimalsView },
  animal: { tab: "animals", createView: createAnimalView },
  "collar-import": { tab: "animals", createView: createCollarImportView, layout: "list", role: "farmer" },
  paddocks: { tab: "paddocks", createView: createPaddocksView },
  feature: { tab: "paddocks", createView: createFeatureView, ...EDITOR },
  "paddock-import": { tab: "paddocks", createView: createPaddockImportView, ...EDITOR },
  gateways: { tab: "gateways", createView: createGatewaysView },
  more: { tab: "more", createView: createMoreView, layout: "list" },
  people: { tab: "more", createView: createPeopleView, layout: "list", role: "owner" },
};

export function createRanchPage(session, ranchId) {
  function createContext(signal, onChange) {
    const api = session.api.selectRanch(ranchId);
    const buildLink = (...segments) => buildHref("ranches", ranchId, ...segments);
    const canEdit = hasRole(session.identity, "farmer");
    const store = new RanchStore(api, signal, onChange);
    const map = new RanchMap(signal, canEdit && buildLink("paddock-import"));
    return { session, api, store, map, buildLink, canEdit };
  }
  return new TabbedPage({ tabLabels: TAB_LABELS, routes: ROUTES, createContext, renderHeader, onOpenView });
}

function renderHeader(context) {
  const ranch = context.store.state?.ranch;
  return createTopBar(context, {
    title: ranch?.name ?? translate("Ranch"),
    detail: ranch && formatTime(ranch.time, ranch),
    backHref: hasRole(context.session.identity, "administrator") && buildHref(),
  });
}

/** A tap on an animal opens its page, unless the view has its own `onAnimalTap` or is an editor. */
function onOpenView({ map, signal, buildLink }, route, view) {
  const openAnimal = (collar) => location.assign(buildLink("animal", collar.dev_eui));
  if (route.layout !== "editor") map.addAnimalListener(view.onAnimalTap ?? openAnimal, signal);
}
