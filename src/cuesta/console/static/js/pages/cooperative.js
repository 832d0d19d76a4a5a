// The administrator's page: which ranches are late, the gateways, and the backend nodes.

import { createGatewayShape, mergeGateways } from "../gateway-status.js";
import { translate } from "../i18n.js";
import { ShapeMap } from "../map/shape-map.js";
import { Poller } from "../poller.js";
import { buildHref } from "../router.js";
import { createDawnView } from "../views/cooperative/dawn.js";
import { createNodesView } from "../views/cooperative/nodes.js";
import { GATEWAY_ROUTES } from "../views/gateways/routes.js";
import { createSignOutButton } from "../views/ranch/more.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

const POLL_INTERVAL_MS = 5_000;
const TAB_LABELS = { dawn: translate("Dawn"), gateways: translate("Gateways"), nodes: translate("Servers") };
const ROUTES = {
  dawn: { tab: "dawn", createView: createDawnView },
  ...GATEWAY_ROUTES,
  nodes: { tab: "nodes", createView: createNodesView, layout: "list" },
};

export function createCooperativePage(session) {
  const createContext = (signal, onChange) => ({
    session,
    api: session.api,
    store: new CooperativeStore(session.api, signal, onChange),
    map: new CooperativeMap(signal),
    buildLink: buildHref,
  });
  const renderHeader = (context) =>
    createTopBar(context, {
      title: translate("Cooperative"),
      action: createSignOutButton(session, "inverse"),
    });
  return new TabbedPage({ tabLabels: TAB_LABELS, routes: ROUTES, createContext, renderHeader });
}

class CooperativeStore {
  constructor(api, signal, onChange) {
    this.poller = new Poller({ load: () => loadState(api), intervalMs: POLL_INTERVAL_MS, signal, onChange });
  }

  /** { time, ranches, gateways, nodes }, or null before the first load. */
  get state() {
    return this.poller.data;
  }

  getRanchName(ranchId) {
    return this.state.ranches.find((ranch) => ranch.id === ranchId)?.name ?? ranchId;
  }

  refresh() {
    return this.poller.refresh();
  }
}

async function loadState(api) {
  const [dawn, nodes] = await Promise.all([api.get(["dawn"]), api.listAll(["nodes"])]);
  return { ...dawn, gateways: mergeGateways(dawn.gateways), nodes };
}

class CooperativeMap extends ShapeMap {
  constructor(signal) {
    super(signal, { title: translate("No gateway has a position yet") });
  }

  showState({ gateways }) {
    const shapes = gateways.map((gateway) => ({
      ...createGatewayShape(gateway),
      onTap: () => location.assign(buildHref("gateway", gateway.gateway_id)),
    }));
    if (!this.isPositioned) this.fitGeometries(gateways.map((gateway) => gateway.point));
    this.showShapes("gateway", shapes);
  }
}
