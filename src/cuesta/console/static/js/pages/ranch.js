// A ranch's page: the map, the tabs, and a panel that shows one view.
// A view is created as createView(context, ...routeArguments) and is { element, update?, dispose? }.

import { createEmptyState } from "../components.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { formatDateTime, joinDetails } from "../format.js";
import { RanchMap } from "../map/ranch-map.js";
import { RanchStore } from "../ranch-store.js";
import { buildHref } from "../router.js";
import { createIcon } from "../symbols.js";
import { createAnimalView } from "../views/animal.js";
import { createAnimalsView } from "../views/animals.js";
import { createCollarImportView } from "../views/collar-import.js";
import { createFeatureView } from "../views/feature.js";
import { createGatewaysView } from "../views/gateways.js";
import { createHerdView } from "../views/herd.js";
import { createHerdsView } from "../views/herds.js";
import { createHistoryView } from "../views/history.js";
import { createMoveView } from "../views/move.js";
import { createPaddockImportView } from "../views/paddock-import.js";
import { createPaddocksView } from "../views/paddocks.js";
import { updateTopBar } from "./top-bar.js";

const TAB_LABELS = { herds: "Herds", animals: "Animals", paddocks: "Paddocks", gateways: "Gateways" };
const ROUTES = new Map([
  ["herds", { tab: "herds", createView: createHerdsView }],
  ["herd", { tab: "herds", createView: createHerdView }],
  ["move", { tab: "herds", createView: createMoveView, isEditor: true }],
  ["history", { tab: "herds", createView: createHistoryView }],
  ["animals", { tab: "animals", createView: createAnimalsView }],
  ["animal", { tab: "animals", createView: createAnimalView }],
  ["collar-import", { tab: "animals", createView: createCollarImportView }],
  ["paddocks", { tab: "paddocks", createView: createPaddocksView }],
  ["feature", { tab: "paddocks", createView: createFeatureView, isEditor: true }],
  ["paddock-import", { tab: "paddocks", createView: createPaddockImportView, isEditor: true }],
  ["gateways", { tab: "gateways", createView: createGatewaysView }],
]);

export class RanchPage {
  #header = createElement("header");
  #tabs = createElement("nav.tabs", { "aria-label": "Sections" });
  #panel = createElement("div.panel", { tabindex: -1 }, createEmptyState("Loading…"));
  #mapElement = createElement("div.map", { role: "region", "aria-label": "Ranch map" });
  #session;
  #context;
  #route = [];
  #view = null;

  constructor(session, ranchId) {
    const api = session.api.selectRanch(ranchId);
    const buildLink = (...segments) => buildHref("ranches", ranchId, ...segments);
    const navigate = (...segments) => location.assign(buildLink(...segments));
    const map = new RanchMap(this.#mapElement, session.config, (collar) =>
      navigate("animal", collar.dev_eui),
    );
    const store = new RanchStore(api, () => this.#update());
    this.#session = session;
    this.#context = { api, store, map, buildLink, navigate };
    const main = createElement("main.ranch", {}, this.#tabs, this.#panel, this.#mapElement);
    this.element = createElement("div.page", {}, this.#header, main);
  }

  showRoute(route) {
    this.#view?.dispose?.();
    this.#view = null;
    this.#route = route;
    this.#update();
  }

  dispose() {
    this.#view?.dispose?.();
    this.#context.store.poller.stop();
    this.#context.map.dispose();
  }

  #update() {
    const { store, map } = this.#context;
    const ranch = store.state?.ranch;
    updateTopBar(this.#header, this.#session, store.poller, {
      title: ranch?.name ?? "Ranch",
      subtitle: ranch && joinDetails(formatDateTime(ranch.time, ranch), ranch.time_zone),
      hasCooperativeLink: this.#session.identity.ranch_id === null,
    });
    if (!ranch) return;
    map.showState(store.state);
    this.#view ??= this.#openView();
    this.#view.update?.();
  }

  #openView() {
    const [name, ...routeArguments] = this.#route;
    const { tab, createView, isEditor = false } = ROUTES.get(name) ?? ROUTES.get("herds");
    const links = Object.entries(TAB_LABELS).map(([key, label]) => {
      const attributes = { href: this.#context.buildLink(key), "aria-current": key === tab && "page" };
      return createElement("a", attributes, createIcon(key), label);
    });
    patchChildren(this.#tabs, links);
    this.element.classList.toggle("editing", isEditor);
    this.#context.map.prepareView(isEditor);
    const view = createView(this.#context, ...routeArguments);
    setChildren(this.#panel, view.element);
    this.#panel.scrollTop = 0;
    this.#panel.focus();
    return view;
  }
}
