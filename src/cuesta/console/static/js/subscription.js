const MAX_AGE_MS = 4_500; // The server confirms its statuses every 2 s.
// A stream can stay behind because its request was delayed. A new one then starts with a new reference time.
const MAX_STALE_DURATION_MS = 10_000;
const RETRY_DELAY_MS = 2_000;

/**
 * Keeps data current through a stream while the page is visible. It has the interface of a Poller.
 *
 * `isCurrent` is false while the data may be over 4.5 s old, and from a failure until the next stream's first
 * message: old data must never tell a farmer to open a gate.
 */
export class Subscription {
  data = null;
  error = null;
  isCurrent = false;
  #options;
  #controller = new AbortController();
  #timers = {};
  #refreshWaiters = [];

  /**
   * `options` is { follow(signal), onChange(), signal }. `follow` opens a stream, and yields { data, readAt }
   * for each message. The data is at least as new as the time `readAt` of Date.now().
   */
  constructor(options) {
    this.#options = options;
    const { signal } = options;
    document.addEventListener("visibilitychange", () => this.#handleVisibilityChange(), { signal });
    for (const type of ["online", "offline"]) addEventListener(type, () => this.refresh(), { signal });
    signal.addEventListener("abort", () => {
      this.#disconnect();
      clearTimeout(this.#timers.expiry);
    });
    this.refresh();
  }

  /** Open a new stream. The promise resolves once its first message, or its failure, is shown. */
  refresh() {
    if (this.#options.signal.aborted) return Promise.resolve();
    this.#disconnect();
    this.#followStream(this.#controller.signal);
    return new Promise((resolve) => this.#refreshWaiters.push(resolve));
  }

  async #followStream(signal) {
    const startedAt = Date.now();
    let hasMessage = false;
    let retryAfterMs = 0;
    try {
      for await (const { data, readAt } of this.#options.follow(signal)) {
        if (signal.aborted) return;
        // The second bound holds if the device's clock steps back.
        const expiryMs = Math.min(readAt + MAX_AGE_MS - Date.now(), MAX_AGE_MS);
        if (expiryMs > 0 || !hasMessage) this.#startTimer("retry", expiryMs + MAX_STALE_DURATION_MS, this.refresh);
        this.#startTimer("expiry", expiryMs, this.#expireData);
        hasMessage = true;
        this.#publish({ data, error: null, isCurrent: expiryMs > 0 });
      }
    } catch (error) {
      if (signal.aborted) return;
      retryAfterMs = 1000 * (error.retryAfterS ?? 0); // An overloaded node spreads the consoles in this way.
      // The next attempt shows whether a stream that has broken off needs an explanation.
      this.#publish({ error: hasMessage ? null : error, isCurrent: false });
    }
    if (signal.aborted) return;
    // The variation spreads the consoles that a failed node has dropped together.
    const delayMs = RETRY_DELAY_MS * (0.5 + Math.random()) - (hasMessage ? Date.now() - startedAt : 0);
    this.#startTimer("retry", Math.max(delayMs, retryAfterMs), this.refresh);
  }

  #publish(fields) {
    Object.assign(this, fields);
    this.#options.onChange();
    for (const resolve of this.#refreshWaiters.splice(0)) resolve();
  }

  #startTimer(name, delayMs, method) {
    clearTimeout(this.#timers[name]);
    this.#timers[name] = setTimeout(() => method.call(this), Math.max(delayMs, 0));
  }

  #disconnect() {
    clearTimeout(this.#timers.retry);
    this.#controller.abort();
    this.#controller = new AbortController();
  }

  #expireData() {
    this.isCurrent = false;
    this.#options.onChange();
  }

  #handleVisibilityChange() {
    this.#expireData();
    if (document.hidden) this.#disconnect();
    else this.refresh();
  }
}
