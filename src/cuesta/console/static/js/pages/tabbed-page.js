// A page with a header, a map, tabs, and a panel that shows one view.
//
// A route is { tab, createView, layout?, role? }. `layout` divides a phone's screen between the map and the
// panel: "editor" enlarges the map and "list" hides it.
// A view is created as createView(context, ...routeArguments), and is { element, update?, hasUnsavedChanges? }.

import { createEmptyState, createPlaceholder } from "../components.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { outbox } from "../outbox.js";
import { Poller } from "../poller.js";
import { hasRole } from "../roles.js";
import { createIcon } from "../symbols.js";

export class TabbedPage {
  #header = createElement("div");
  #tabs = createElement("nav.tabs", { "aria-label": translate("Sections") });
  #panel = createElement("div.panel", { tabindex: -1 }, createPlaceholder({}));
  #pageController = new AbortController();
  #viewController = new AbortController();
  #options;
  #context;
  #route = [];
  #view = null;
  #viewPollers = [];
  #isViewFinished = false;

  /**
   * `options` is { tabLabels, routes, createContext(signal, onChange), renderHeader(context), onOpenView? }.
   * The context is { session, api, store, map, buildLink }. The first route is the default.
   */
  constructor(options) {
    this.#options = options;
    this.#context = options.createContext(this.#pageController.signal, () => this.#update());
    const header = createElement("header", {}, this.#header, outbox.createRegion());
    const main = createElement("main.workspace", {}, this.#tabs, this.#panel, this.#context.map.element);
    this.element = createElement("div.page", {}, header, main);
  }

  showRoute(route) {
    this.#viewController.abort();
    this.#view = null;
    this.#route = route;
    this.#update();
  }

  hasUnsavedChanges() {
    return !this.#isViewFinished && this.#view?.hasUnsavedChanges?.();
  }

  dispose() {
    this.#viewController.abort();
    this.#pageController.abort();
  }

  #update() {
    const { store, map } = this.#context;
    patchChildren(this.#header, this.#options.renderHeader(this.#context));
    if (!store.state) return;
    map.showState(store.state);
    this.#view ??= this.#openView();
    this.#view.update?.();
  }

  #openView() {
    const { routes, onOpenView } = this.#options;
    const [name, ...routeArguments] = this.#route;
    const route = Object.hasOwn(routes, name) ? routes[name] : Object.values(routes)[0];
    this.#showTabs(route.tab);
    this.element.dataset.layout = route.layout ?? "split";
    this.#context.map.showOverlay([]);
    const context = this.#createViewContext();
    const view = hasRole(context.session.identity, route.role ?? "viewer")
      ? route.createView(context, ...routeArguments)
      : { element: createEmptyState(translate("Your role does not allow this.")) };
    onOpenView?.(context, route, view);
    setChildren(this.#panel, view.element);
    this.#panel.scrollTop = 0;
    this.#panel.focus();
    return view;
  }

  #showTabs(currentTab) {
    const links = Object.entries(this.#options.tabLabels).map(([tab, label]) => {
      const attributes = { href: this.#context.buildLink(tab), "aria-current": tab === currentTab && "page" };
      return createElement("a", attributes, createIcon(tab), label);
    });
    patchChildren(this.#tabs, links);
  }

  /** Extend the page's context with the members that end with the view. */
  #createViewContext() {
    this.#viewController = new AbortController();
    this.#viewPollers = [];
    this.#isViewFinished = false;
    const { signal } = this.#viewController;
    const { store, buildLink } = this.#context;
    return {
      ...this.#context,
      signal,
      startPoller: (load, intervalMs) => {
        this.#viewPollers.push(new Poller({ load, intervalMs, signal, onChange: () => this.#view.update() }));
        return this.#viewPollers.at(-1);
      },
      /** Reload everything. Call it after each change that the view saves. */
      refreshData: () => Promise.all([store, ...this.#viewPollers].map((source) => source.refresh())),
      /** Leave the view after it has saved. A save that ends after the user has left changes no other view. */
      navigate: (...segments) => {
        if (signal.aborted) return;
        this.#isViewFinished = true;
        location.replace(buildLink(...segments));
      },
    };
  }
}
