// A page with a header, a map, tabs, and a panel that shows one view.
//
// A view is created as createView(context, ...routeArguments), and is { element, update?, hasUnsavedChanges? }.

import { createButton, createEmptyState, createPlaceholder, createStack } from "../components.js";
import { createElement, patchChildren, setChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { outbox } from "../outbox.js";
import { Poller } from "../poller.js";
import { hasRole } from "../roles.js";
import { createIcon } from "../symbols.js";
import { importView } from "./routes.js";

const PRELOAD_DELAY_MS = 500; // The first view loads its own data first.

export class TabbedPage {
  #header = createElement("div");
  #tabs = createElement("nav.tabs", { "aria-label": translate("Sections") });
  #panel = createElement("div.panel", { tabindex: -1 }, createPlaceholder({}));
  #pageController = new AbortController();
  #viewController = new AbortController();
  #options;
  #context;
  #target = null;
  #view = null;
  #viewPollers = [];
  #isViewFinished = false;

  /**
   * `options` is { tabLabels, routes, createContext(signal, onChange), renderHeader(context), onOpenView? }.
   * The context is { session, api, store, map, buildLink }.
   */
  constructor(options) {
    this.#options = options;
    this.#context = options.createContext(this.#pageController.signal, () => this.#update());
    const header = createElement("header", {}, this.#header, outbox.createRegion());
    const main = createElement("main.workspace", {}, this.#tabs, this.#panel, this.#context.map.element);
    this.element = createElement("div.page", {}, header, main);
  }

  async showRoute([name, ...routeArguments]) {
    const { routes } = this.#options;
    const route = Object.hasOwn(routes, name) ? routes[name] : Object.values(routes)[0];
    const target = { ...route, routeArguments, createView: null };
    this.#viewController.abort();
    this.#view = null;
    this.#target = target;
    setChildren(this.#panel, createPlaceholder({}));
    target.createView = await importView(route).catch(() => createReloadView);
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
    if (this.#pageController.signal.aborted) return; // A view's module can arrive after the page has closed.
    const { store, map } = this.#context;
    patchChildren(this.#header, this.#options.renderHeader(this.#context));
    if (store.state) map.showState(store.state);
    else if (!this.#target?.opensWithoutState) return;
    if (this.#target?.createView) this.#view ??= this.#openView();
    for (const poller of this.#viewPollers) poller.checkKey();
    this.#view?.update?.();
  }

  #openView() {
    const { routes, onOpenView } = this.#options;
    const route = this.#target;
    // Every view, the emergency release above all, must open even if the connection fails later.
    if (!this.element.dataset.layout)
      setTimeout(() => Promise.allSettled(Object.values(routes).map(importView)), PRELOAD_DELAY_MS);
    this.#showTabs(route.tab);
    this.element.dataset.layout = route.layout ?? "split";
    this.#context.map.showOverlay([]);
    const context = this.#createViewContext();
    const view = hasRole(context.session.identity, route.role ?? "viewer")
      ? route.createView(context, ...route.routeArguments)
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
      startPoller: (load, intervalMs, getKey) => {
        this.#viewPollers.push(new Poller({ load, intervalMs, getKey, signal, onChange: () => this.#view.update() }));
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

/** A browser does not retry a failed import until the page is reloaded. */
function createReloadView() {
  const reason = createEmptyState(translate("The server cannot be reached. Check your connection."));
  return {
    element: createStack(
      reason,
      createButton(translate("Try again"), () => location.reload()),
    ),
  };
}
