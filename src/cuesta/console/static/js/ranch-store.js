// One ranch's data: the view that the server pushes, and the map features, which it only announces.

import { CollarCopy } from "./collar-copy.js";
import { FEATURE_KINDS } from "./feature-kinds.js";
import { compareText, distinguishNames } from "./format.js";
import { mergeGateways } from "./gateway-status.js";
import { loadPens } from "./pens.js";
import { takePrefetchedResponse } from "./prefetch.js";
import { Subscription } from "./subscription.js";

// The next stream returns to the ranch's node, if a failure had diverted this one.
const MAX_STREAM_DURATION_S = 1800;
// A failed machine drops thousands of streams at once, and each read of the change feed scans a ranch.
const MAX_RESUMED_AGE_MS = 60_000;

export class RanchStore {
  #api;
  #ranchId;
  #copy = new CollarCopy();
  #resumableUntil = 0; // Until then, a new stream brings the missed collars without the change feed.
  #isBehindBufferingProxy = null; // Unknown until the first stream has a message or times out.

  constructor(api, ranchId, signal, onChange) {
    this.#ranchId = ranchId;
    this.#api = api;
    this.source = new Subscription({ follow: (streamSignal) => this.#followView(streamSignal), onChange, signal });
  }

  /**
   * { time, ranch, herds, collars, gateways, features, pens }, or null before the first load. A herd has
   * its `collars`, and only the first of its `scheduled_edits`.
   */
  get state() {
    return this.source.data;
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

  /** Show every change that was saved before this call. */
  refresh() {
    return this.source.refresh();
  }

  async *#followView(signal) {
    const remainingMs = this.#resumableUntil - Date.now();
    if (remainingMs <= 0 || remainingMs > MAX_RESUMED_AGE_MS) await this.#loadMissedCollars(signal);
    const herdsById = new Map();
    const requestedAt = Date.now(); // Unlike performance.now(), this advances while the device sleeps.
    for await (const update of this.#receiveUpdates(signal)) {
      this.#copy.applyChanges({ ...update, items: update.collars, removed: update.removed_collars });
      applyHerdChanges(herdsById, update);
      this.#resumableUntil = Date.now() + MAX_RESUMED_AGE_MS;
      yield { data: await this.#buildState(update, herdsById), readAt: requestedAt + 1000 * update.elapsed_s };
    }
    this.#resumableUntil = 0; // The server ends a stream if too many collars have changed.
  }

  /** Some proxies deliver nothing of a response until it has ended. Each stream then has only one message. */
  async *#receiveUpdates(signal) {
    const durationS = this.#isBehindBufferingProxy ? 0 : Math.round(MAX_STREAM_DURATION_S * (1 - Math.random() / 2));
    const query = { cursor: this.#copy.cursor, duration_s: durationS };
    try {
      for await (const update of this.#api.streamMessages(["view", "stream"], query, signal)) {
        this.#isBehindBufferingProxy ??= false;
        yield update;
      }
    } catch (error) {
      if (error.isTimeout) this.#isBehindBufferingProxy ??= true;
      throw error;
    }
  }

  /** Unlike a stream, the change feed is compressed and has pages. */
  async #loadMissedCollars(signal) {
    let page;
    do {
      page =
        (await takePrefetchedResponse("ranches", this.#ranchId, "collar-changes")) ??
        (await this.#api.get(["collar-changes"], { cursor: this.#copy.cursor }));
      signal.throwIfAborted();
      this.#copy.applyChanges(page);
    } while (page.has_more);
  }

  async #buildState(update, herdsById) {
    const { time } = update;
    const previous = this.state;
    const ranch = { ...(update.ranch ?? previous.ranch), time };
    const collars = this.#copy.listCollars();
    const herds = new Map([...herdsById].map(([id, herd]) => [id, { ...herd, collars: [] }]));
    for (const collar of collars) herds.get(collar.herd_id)?.collars.push(collar);
    const [features, pens] = await Promise.all([
      ranch.map_revision === previous?.ranch.map_revision ? previous.features : this.#loadFeatures(),
      loadPens(this.#api, collars, previous?.pens),
    ]);
    const gateways = update.gateways ? mergeGateways(update.gateways) : previous.gateways;
    const sortedHerds = [...herds.values()].sort((left, right) => compareText(left.id, right.id));
    return { time, ranch, herds: sortedHerds, collars, gateways, features, pens };
  }

  async #loadFeatures() {
    const lists = await Promise.all(Object.values(FEATURE_KINDS).map((kind) => this.#api.listAll([kind.collection])));
    const addLabels = (features, getLabel = distinguishNames(features)) =>
      features.map((feature) => ({ ...feature, label: getLabel(feature) }));
    return lists.flatMap((features) => addLabels(features)).sort((left, right) => compareText(left.name, right.name));
  }
}

function applyHerdChanges(herdsById, { herds = [], removed_herds: removedIds = [], herd_progress: progress = [] }) {
  for (const id of removedIds) herdsById.delete(id);
  for (const herd of herds) herdsById.set(herd.id, herd);
  for (const { rollouts, ...counts } of progress) {
    const herd = herdsById.get(counts.id);
    const [currentEdit, ...scheduledEdits] = [herd.current_edit, ...herd.scheduled_edits].map(
      (edit, index) => edit && { ...edit, ...rollouts[index] },
    );
    herdsById.set(herd.id, { ...herd, ...counts, current_edit: currentEdit, scheduled_edits: scheduledEdits });
  }
}
