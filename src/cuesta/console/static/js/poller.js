/**
 * Reloads data periodically while the page is visible.
 *
 * `isCurrent` is false after a failed load and after the page was hidden, until a load succeeds: old data
 * must never tell a farmer to open a gate.
 */
export class Poller {
  data = null;
  error = null;
  isCurrent = false;
  #options;
  #timer = null;
  #sequence = 0;
  #abortController = new AbortController();

  /** `options` is { load(), getIntervalMs(data), onChange() }. */
  constructor(options) {
    this.#options = options;
    const { signal } = this.#abortController;
    document.addEventListener("visibilitychange", () => this.#handleVisibilityChange(), { signal });
    this.refresh();
  }

  /** Load now. The result of any load that started earlier is discarded. */
  async refresh() {
    if (this.#abortController.signal.aborted) return;
    const sequence = this.#cancelPendingLoad();
    const outcome = await this.#options.load().then(
      (data) => ({ data, error: null, isCurrent: true }),
      (error) => ({ error, isCurrent: false }),
    );
    if (sequence !== this.#sequence) return;
    Object.assign(this, outcome);
    this.#timer = setTimeout(() => this.refresh(), this.#options.getIntervalMs(this.data));
    this.#options.onChange();
  }

  stop() {
    this.#cancelPendingLoad();
    this.#abortController.abort();
  }

  #cancelPendingLoad() {
    clearTimeout(this.#timer);
    return ++this.#sequence;
  }

  #handleVisibilityChange() {
    this.isCurrent = false;
    this.#options.onChange();
    if (document.hidden) this.#cancelPendingLoad();
    else this.refresh();
  }
}
