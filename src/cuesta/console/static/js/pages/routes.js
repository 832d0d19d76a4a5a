// The routes of the tabbed pages. A route is { tab, view, layout?, role?, handlesMapTaps?, opensWithoutState? }.
//
// `view` names a module in views/ and its function that creates the view. `layout` divides a phone's screen
// between the map and the panel: "editor" enlarges the map and "list" hides it. The first route is the default.

import { createElement } from "../dom.js";

const EDITOR = { layout: "editor", role: "farmer", handlesMapTaps: true };
const LIST = { layout: "list" };

const GATEWAY_ROUTES = {
  gateways: { tab: "gateways", view: ["gateways/gateways.js", "createGatewaysView"] },
  gateway: { tab: "gateways", view: ["gateways/gateway.js", "createGatewayView"] },
  "gateway-editor": {
    tab: "gateways",
    view: ["gateways/gateway.js", "createGatewayEditorView"],
    ...EDITOR,
    role: "operator",
  },
};

const ACCESS_ROUTES = {
  devices: { tab: "more", view: ["people/devices.js", "createDevicesView"], ...LIST },
  "access-log": { tab: "more", view: ["people/log.js", "createAccessLogView"], ...LIST, role: "owner" },
};

const RECORD_ROUTES = {
  welfare: { tab: "more", view: ["welfare/welfare.js", "createWelfareView"], ...LIST },
  "animal-welfare": { tab: "animals", view: ["welfare/welfare.js", "createAnimalWelfareView"], ...LIST },
  inventory: { tab: "more", view: ["inventory.js", "createRanchInventoryView"], ...LIST },
  stolen: { tab: "more", view: ["animals/stolen.js", "createStolenView"] },
};

export const RANCH_ROUTES = {
  herds: { tab: "herds", view: ["herds/herds.js", "createHerdsView"] },
  herd: { tab: "herds", view: ["herds/herd.js", "createHerdView"] },
  move: { tab: "herds", view: ["herds/move.js", "createMoveView"], ...EDITOR },
  history: { tab: "herds", view: ["herds/history.js", "createHistoryView"], ...LIST },
  plan: { tab: "herds", view: ["plan/plan.js", "createPlanView"], handlesMapTaps: true },
  release: {
    tab: "herds",
    view: ["ranch/release.js", "createReleaseView"],
    ...LIST,
    role: "farmer",
    opensWithoutState: true,
  },
  animals: { tab: "animals", view: ["animals/animals.js", "createAnimalsView"] },
  animal: { tab: "animals", view: ["animals/animal.js", "createAnimalView"] },
  "animal-history": { tab: "animals", view: ["animals/history.js", "createAnimalHistoryView"], ...LIST },
  track: { tab: "animals", view: ["land/track.js", "createTrackView"] },
  pen: { tab: "animals", view: ["animals/pen.js", "createPenView"], ...EDITOR },
  "collar-import": {
    tab: "animals",
    view: ["collar-import.js", "createCollarImportView"],
    ...LIST,
    role: "farmer",
  },
  paddocks: { tab: "paddocks", view: ["paddocks/paddocks.js", "createPaddocksView"] },
  grazing: { tab: "paddocks", view: ["land/grazing.js", "createGrazingView"] },
  "track-retention": { tab: "more", view: ["land/retention.js", "createRetentionView"], ...LIST, role: "owner" },
  feature: { tab: "paddocks", view: ["paddocks/feature.js", "createFeatureView"], ...EDITOR },
  "paddock-import": { tab: "paddocks", view: ["paddock-import.js", "createPaddockImportView"], ...EDITOR },
  ...GATEWAY_ROUTES,
  more: { tab: "more", view: ["more.js", "createRanchMenuView"], ...LIST },
  ...RECORD_ROUTES,
  notifications: { tab: "more", view: ["ranch/notifications.js", "createNotificationsView"], ...LIST },
  people: { tab: "more", view: ["people/people.js", "createPeopleView"], ...LIST, role: "owner" },
  ...ACCESS_ROUTES,
};

export const COOPERATIVE_ROUTES = {
  dawn: { tab: "dawn", view: ["cooperative/dawn.js", "createDawnView"] },
  animals: { tab: "animals", view: ["cooperative/search.js", "createSearchView"], ...LIST },
  events: { tab: "events", view: ["cooperative/events.js", "createEventsView"], ...LIST },
  ...GATEWAY_ROUTES,
  emergency: { tab: "dawn", view: ["emergency/releases.js", "createEmergencyView"], opensWithoutState: true },
  "emergency-selection": {
    tab: "dawn",
    view: ["emergency/selection.js", "createSelectionView"],
    ...EDITOR,
    role: "operator",
    opensWithoutState: true,
  },
  forecast: { tab: "forecast", view: ["cooperative/forecast.js", "createForecastView"] },
  more: { tab: "more", view: ["more.js", "createCooperativeMenuView"], ...LIST },
  inventory: { tab: "more", view: ["inventory.js", "createFleetInventoryView"], ...LIST },
  nodes: { tab: "more", view: ["cooperative/nodes.js", "createNodesView"], ...LIST },
  networks: { tab: "more", view: ["cooperative/networks.js", "createNetworksView"], ...LIST },
  network: { tab: "more", view: ["cooperative/networks.js", "createNetworkView"], ...LIST },
  notifications: { ...RANCH_ROUTES.notifications, role: "manager" },
  staff: { tab: "more", view: ["people/people.js", "createStaffView"], ...LIST, role: "manager" },
  ...ACCESS_ROUTES,
};

const VIEW_IMPORTS = JSON.parse(document.documentElement.dataset.viewImports);
const preloadedPaths = new Set();

export async function importView({ view: [path, functionName] }) {
  VIEW_IMPORTS[`js/views/${path}`].forEach(preloadModule);
  return (await import(`../views/${path}`))[functionName];
}

/** Without preloading, each level of imports costs a round trip. */
function preloadModule(path) {
  if (preloadedPaths.has(path)) return;
  preloadedPaths.add(path);
  const href = import.meta.resolve(`../../${path}`);
  document.head.append(createElement("link", { rel: "modulepreload", href }));
}
