// Writes in progress. A write that is slow or is being retried stays visible, and can be stopped, whichever
// view or dialog the user opens meanwhile.

import { ApiError } from "./api.js";
import { createButton, createNotice } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { translate } from "./i18n.js";
import { describeError } from "./problems.js";

const SAVE_TIMEOUT_MS = 45_000; // Longer than a database failover.
const RETRY_INTERVAL_MS = 1_000;
const DISPLAY_DELAY_MS = 700;

class Outbox {
  #entries = new Set();
  /** True once a write has ended with an unknown outcome. Leaving the view resets it. */
  hasUnknownOutcome = false;

  get hasPendingRequests() {
    return [...this.#entries].some((entry) => !entry.outcome);
  }

  /**
   * Send `request`, which is { method, path, body or file, query, headers, idempotencyKey, mayHaveArrived },
   * until its outcome is known. `label` names it.
   * If the element `origin` has left the page by then, the outbox shows the outcome.
   */
  async saveOnce(api, request, label, origin) {
    const entry = { label, controller: new AbortController(), isVisible: false, outcome: null };
    this.#entries.add(entry);
    const timer = setTimeout(() => this.#updateEntry(entry, { isVisible: true }), DISPLAY_DELAY_MS);
    const outcome = await sendWithRetries(api, request, entry.controller.signal).then(
      (result) => ({ result }),
      (error) => ({ error }),
    );
    clearTimeout(timer);
    this.hasUnknownOutcome ||= outcome.error?.code === "outcome_unknown";
    if (origin.isConnected) this.#removeEntry(entry);
    else this.#updateEntry(entry, { isVisible: true, outcome });
    if (outcome.error) throw outcome.error;
    return outcome.result;
  }

  /** Return a new element that lists the entries. A modal dialog needs its own, as the page is inert. */
  createRegion() {
    return createElement("div.outbox", { role: "status" }, this.#renderEntries());
  }

  clear() {
    for (const entry of this.#entries) entry.controller.abort();
    this.#entries.clear();
  }

  #updateEntry(entry, fields) {
    Object.assign(entry, fields);
    this.#updateRegions();
  }

  #removeEntry(entry) {
    this.#entries.delete(entry);
    this.#updateRegions();
  }

  #updateRegions() {
    for (const region of document.querySelectorAll(".outbox")) patchChildren(region, this.#renderEntries());
  }

  #renderEntries() {
    return [...this.#entries]
      .filter((entry) => entry.isVisible)
      .map((entry) => {
        const notice = createEntryNotice(entry);
        notice.append(
          entry.outcome
            ? createButton(translate("Close"), () => this.#removeEntry(entry))
            : createButton(translate("Stop"), () => entry.controller.abort()),
        );
        return notice;
      });
  }
}

function createEntryNotice({ label, outcome }) {
  if (!outcome) return createNotice("waiting", label, translate("Not saved yet. Still trying…"));
  if (outcome.error) return createNotice("bad", label, describeError(outcome.error));
  return createNotice("good", label, translate("Saved."));
}

async function sendWithRetries(api, { method = "POST", path, body, file, query, ...request }, signal) {
  const headers = { ...request.headers, "Idempotency-Key": request.idempotencyKey };
  // This uses the wall clock, so that a phone that wakes up hours later does not send an old request.
  const deadline = Date.now() + SAVE_TIMEOUT_MS;
  let { mayHaveArrived } = request;
  while (Date.now() < deadline && !signal.aborted) {
    const wasOnline = navigator.onLine;
    headers["Attempt-Time"] = String(Date.now() / 1000);
    try {
      const options = { query, headers, signal };
      return await (file ? api.uploadFile(path, file, options) : api.send(method, path, body, options));
    } catch (error) {
      const isRefusal = error.status >= 400 && error.status < 500;
      if (isRefusal && (!mayHaveArrived || error.refusesEarlierAttempts)) throw error;
      mayHaveArrived ||= wasOnline || navigator.onLine;
      if (!error.isTransient && error.status !== 429) break;
      if (!signal.aborted) await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  }
  throw new ApiError({ status: 0, code: mayHaveArrived ? "outcome_unknown" : "not_sent" });
}

export const outbox = new Outbox();
