// One ranch's data: the live state, which is polled, and the map features, which rarely change.

import { FEATURE_KINDS } from "./feature-kinds.js";
import { compareText } from "./format.js";
import { Poller } from "./poller.js";

const FEATURE_MAX_AGE_MS = 30_000;

export class RanchStore {
  #api;
  #features = [];
  #featuresExpireAt = 0;

  constructor(api, signal, onChange) {
    this.#api = api;
    this.poller = new Poller({ load: () => this.#loadState(), onChange, signal });
  }

  /** { ranch, herds, collars, gateways, features }, or null before the first load. A herd has its `collars`. */
  get state() {
    return this.poller.data;
  }

  findHerd(herdId) {
    return this.state.herds.find((herd) => herd.id === herdId);
  }

  listFeatures(kind) {
    return this.state.features.filter((feature) => feature.kind === kind);
  }

  /** Reload everything, including the features. */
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
