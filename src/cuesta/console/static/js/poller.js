const DEFAULT_INTERVAL_MS = 2_000;
const MIN_IDLE_MS = 500;
const MAX_RETRY_DELAY_MS = 10_000;
// With the default interval, a page stops trusting its data 4.5 s after it requested them.
const MAX_LOAD_DURATION_MS = 2_500;

/**
 * Reloads data periodically while the page is visible.
 *
 * `isCurrent` is false after a failed load, while a load is overdue, and after the page was hidden, until a
 * load succeeds: old data must never tell a farmer to open a gate.
 */
export class Poller {
  data = null;
  error = null;
  isCurrent = false;
  #options;
  #loadTimer = null;
  #expiryTimer = null;
  #sequence = 0;
  #key;

  /** `options` is { load(previousData), onChange(), signal, intervalMs?, getKey? }. `signal` stops the poller. */
  constructor(options) {
    this.#options = options;
    const { signal } = options;
    document.addEventListener("visibilitychange", () => this.#handleVisibilityChange(), { signal });
    addEventListener("online", () => this.refresh(), { signal });
    signal.addEventListener("abort", () => {
      this.#cancelPendingLoad();
      clearTimeout(this.#expiryTimer);
    });
    this.refresh();
  }

  /** Load now. The result of any load that started earlier is discarded. */
  async refresh() {
    const { load, onChange, signal, intervalMs = DEFAULT_INTERVAL_MS } = this.#options;
    if (signal.aborted) return;
    this.#key = this.#options.getKey?.();
    const sequence = this.#cancelPendingLoad();
    const startedAt = Date.now(); // Unlike performance.now(), this advances while the device sleeps.
    const outcome = await load(this.data).then(
      (data) => ({ data, error: null }),
      (error) => ({ error }),
    );
    if (sequence !== this.#sequence) return;
    const nextLoadMs = intervalMs - Math.abs(Date.now() - startedAt);
    const expiryMs = nextLoadMs + MAX_LOAD_DURATION_MS;
    Object.assign(this, outcome, { isCurrent: !outcome.error && expiryMs > 0 });
    clearTimeout(this.#expiryTimer);
    this.#expiryTimer = setTimeout(() => this.#expireData(), expiryMs);
    const retryMs = outcome.error?.isTransient ? Math.min(nextLoadMs, MAX_RETRY_DELAY_MS) : nextLoadMs;
    this.#loadTimer = setTimeout(() => this.refresh(), Math.max(MIN_IDLE_MS, retryMs));
    onChange();
  }

  /** Discard the data, because the request has changed, and load now. */
  reset() {
    Object.assign(this, { data: null, error: null, isCurrent: false });
    this.#options.onChange();
    this.refresh();
  }

  /** Load now if `getKey()` has changed. Data that follows the pushed view thus needs no short interval. */
  checkKey() {
    if (!document.hidden && this.#options.getKey?.() !== this.#key) this.refresh();
  }

  #cancelPendingLoad() {
    clearTimeout(this.#loadTimer);
    return ++this.#sequence;
  }

  #expireData() {
    this.isCurrent = false;
    this.#options.onChange();
  }

  #handleVisibilityChange() {
    this.#expireData();
    if (document.hidden) this.#cancelPendingLoad();
    else this.refresh();
  }
}
