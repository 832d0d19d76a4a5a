// The staff's page: which ranches are late, and the animals, events and gateways of all ranches.

import { createLinkButton } from "../components.js";
import { createGatewayShape, mergeGateways } from "../gateway-status.js";
import { translate } from "../i18n.js";
import { ShapeMap } from "../map/shape-map.js";
import { Poller } from "../poller.js";
import { DAWN_QUERY, takePrefetchedResponse } from "../prefetch.js";
import { buildHref } from "../router.js";
import { COOPERATIVE_ROUTES } from "./routes.js";
import { TabbedPage } from "./tabbed-page.js";
import { createTopBar } from "./top-bar.js";

const POLL_INTERVAL_MS = 5_000;
const TAB_LABELS = {
  dawn: translate("Dawn"),
  animals: translate("Animals"),
  events: translate("Events"),
  gateways: translate("Gateways"),
  forecast: translate("Forecast"),
  more: translate("More"),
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
      action: createLinkButton(translate("Emergency"), buildHref("emergency"), "emergency"),
    });
  return new TabbedPage({ tabLabels: TAB_LABELS, routes: COOPERATIVE_ROUTES, createContext, renderHeader });
}

class CooperativeStore {
  #search = "";

  constructor(api, signal, onChange) {
    const load = () => loadState(api, this.#search);
    this.source = new Poller({ load, intervalMs: POLL_INTERVAL_MS, signal, onChange });
  }

  /** Return the dawn with `nodes` and `isPartial`, or null before the first load. */
  get state() {
    return this.source.data;
  }

  /** In a fleet that is not loaded whole, load the ranches that match `text`, until `signal` aborts. */
  searchRanches(text, signal) {
    if (!this.state.isPartial || text.trim() === this.#search) return;
    if (!this.#search) signal?.addEventListener("abort", () => this.searchRanches(""), { once: true });
    this.#search = text.trim();
    this.refresh();
  }

  getRanchName(ranchId) {
    return this.state?.ranches.find((ranch) => ranch.id === ranchId)?.name ?? ranchId;
  }

  refresh() {
    return this.source.refresh();
  }
}

async function loadState(api, search) {
  const [dawn, nodes] = await Promise.all([
    takePrefetchedResponse("dawn").then((response) => response ?? api.get(["dawn"], { ...DAWN_QUERY, search: search || null })),
    api.listAll(["nodes"]),
  ]);
  const isPartial = dawn.totals.ranch_count > DAWN_QUERY.limit;
  return { ...dawn, isPartial, gateways: mergeGateways(dawn.gateways), nodes };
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
