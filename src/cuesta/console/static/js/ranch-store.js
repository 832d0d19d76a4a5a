// One ranch's data: the live state, which is polled, and the map features, which rarely change.

import { FEATURE_KINDS } from "./feature-kinds.js";
import { compareText } from "./format.js";
import { mergeGateways } from "./gateway-status.js";
import { loadPens } from "./pens.js";
import { Poller } from "./poller.js";
import { takePrefetchedResponse } from "./prefetch.js";
import { getAnimalName } from "./status.js";

const FEATURE_MAX_AGE_MS = 30_000;

export class RanchStore {
  #api;
  #ranchId;
  #features = [];
  #featuresExpireAt = 0;

  constructor(api, ranchId, signal, onChange) {
    this.#ranchId = ranchId;
    this.#api = api;
    this.poller = new Poller({ load: (previous) => this.#loadState(previous), onChange, signal });
  }

  /**
   * { time, ranch, herds, collars, gateways, features, pens }, or null before the first load. A herd has
   * its `collars`, and only the first of its `scheduled_edits`.
   */
  get state() {
    return this.poller.data;
  }

  getRanchName() {
    return this.state.ranch.name;
  }

  findHerd(herdId) {
    return this.state.herds.find((herd) => herd.id === herdId);
  }

  findCollar(devEui) {
    return this.state.collars.find((collar) => collar.dev_eui === devEui);
  }

  listFeatures(kind) {
    return this.state.features.filter((feature) => feature.kind === kind);
  }

  /** Reload everything, including the features. */
  refresh() {
    this.#featuresExpireAt = 0;
    return this.poller.refresh();
  }

  async #loadState(previous) {
    const [ranch, herds, feed, gateways, features] = await Promise.all([
      this.#api.get([]),
      this.#api.listAll(["herds"], { move_limit: 1 }),
      this.#loadCollars(previous?.feed),
      this.#api.listAll(["gateways"]),
      this.#loadFeatures(),
    ]);
    const collars = feed.items;
    herds.sort((left, right) => compareText(left.id, right.id));
    const herdsById = new Map(herds.map((herd) => [herd.id, Object.assign(herd, { collars: [] })]));
    for (const collar of collars) herdsById.get(collar.herd_id)?.collars.push(collar);
    const pens = await loadPens(this.#api, collars, previous?.pens);
    return { time: ranch.time, ranch, herds, collars, gateways: mergeGateways(gateways), features, pens, feed };
  }

  /** Apply the change feed to the previous result, which stays unchanged because loads can overlap. */
  async #loadCollars(previousFeed) {
    const { items: collars = [], cursor } = previousFeed ?? {};
    const page =
      (await takePrefetchedResponse("ranches", this.#ranchId, "collar-changes")) ??
      (await this.#api.get(["collar-changes"], { cursor }));
    const changedDevEuis = new Set([...page.removed, ...page.items.map((collar) => collar.dev_eui)]);
    const unchanged = page.is_reset ? [] : collars.filter((collar) => !changedDevEuis.has(collar.dev_eui));
    const feed = { items: [...unchanged, ...page.items], cursor: page.cursor };
    feed.items.sort((left, right) => compareText(getAnimalName(left), getAnimalName(right)));
    return page.has_more ? this.#loadCollars(feed) : feed;
  }

  async #loadFeatures() {
    if (Date.now() >= this.#featuresExpireAt) {
      const lists = await Promise.all(
        Object.values(FEATURE_KINDS).map((kind) => this.#api.listAll([kind.collection])),
      );
      this.#features = lists.flat().sort((left, right) => compareText(left.name, right.name));
      this.#featuresExpireAt = Date.now() + FEATURE_MAX_AGE_MS;
    }
    return this.#features;
  }
}
