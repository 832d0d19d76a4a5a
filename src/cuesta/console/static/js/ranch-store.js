// One ranch's data: the live state, which is polled, and the map features, which rarely change.

import { compareText } from "./format.js";
import { Poller } from "./poller.js";

// Every poll reads all collars, so a larger ranch polls less often: every 7 s with 5,000 collars.
const BASE_POLL_INTERVAL_MS = 2_000;
const POLL_INTERVAL_PER_COLLAR_MS = 1;
const FEATURE_MAX_AGE_MS = 60_000;

export const FEATURE_KINDS = {
  paddock: { collection: "paddocks", noun: "paddock", heading: "Saved paddocks" },
  hazard: { collection: "hazards", noun: "hazard", heading: "Hazards" },
  water_point: { collection: "water-points", noun: "water point", heading: "Water points" },
};

export class RanchStore {
  #api;
  #features = [];
  #featuresExpireAt = 0;

  constructor(api, onChange) {
    this.#api = api;
    this.poller = new Poller({
      load: () => this.#loadState(),
      getIntervalMs: (state) =>
        BASE_POLL_INTERVAL_MS + POLL_INTERVAL_PER_COLLAR_MS * (state?.collars.length ?? 0),
      onChange,
    });
  }

  /** { ranch, herds, collars, gateways, features }, or null before the first load. A herd has its `collars`. */
  get state() {
    return this.poller.data;
  }

  findHerd(herdId) {
    return this.state.herds.find((herd) => herd.id === herdId);
  }

  /** Reload everything. Call it after each change that this page saves. */
  refresh() {
    this.#featuresExpireAt = 0;
    return this.poller.refresh();
  }

  async #loadState() {
    const [ranch, herds, collars, gateways, features] = await Promise.all([
      this.#api.get([]),
      ...["herds", "collars", "gateways"].map((path) => this.#api.listAll([path])),
      this.#loadFeatures(),
    ]);
    const herdsById = new Map(herds.map((herd) => [herd.id, { ...herd, collars: [] }]));
    for (const collar of collars) herdsById.get(collar.herd_id)?.collars.push(collar);
    const sortedHerds = [...herdsById.values()].sort((left, right) => compareText(left.id, right.id));
    return { ranch, herds: sortedHerds, collars, gateways, features };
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
