// The HTTP client. A path is an array of segments, each of which is escaped.

const PAGE_SIZE = 10_000;
const REQUEST_TIMEOUT_MS = 15_000;
const UPLOAD_TIMEOUT_MS = 180_000;
const SAVE_TIMEOUT_MS = 45_000; // Longer than a database failover.
const SAVE_RETRY_INTERVAL_MS = 1_000;

export class ApiError extends Error {
  /** `status` is 0 if no response arrived. */
  constructor(message, { status = 0, code = null, retryAfterS = null } = {}) {
    super(message);
    Object.assign(this, { status, code, retryAfterS });
  }

  get isTransient() {
    return [0, 502, 503, 504].includes(this.status);
  }
}

export function createRandomId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export class ApiClient {
  #token;
  #onUnauthorized;
  #prefix;

  constructor(token, onUnauthorized, prefix = []) {
    this.#token = token;
    this.#onUnauthorized = onUnauthorized;
    this.#prefix = prefix;
  }

  selectRanch(ranchId) {
    return new ApiClient(this.#token, this.#onUnauthorized, ["ranches", ranchId]);
  }

  get(path, query) {
    return this.#requestJson("GET", path, { query });
  }

  async listAll(path, query) {
    const items = [];
    let cursor = null;
    do {
      const page = await this.get(path, { ...query, limit: PAGE_SIZE, cursor });
      items.push(...page.items);
      cursor = page.next_cursor;
    } while (cursor);
    return items;
  }

  send(method, path, body, { query, headers } = {}) {
    return this.#requestJson(method, path, {
      query,
      body: JSON.stringify(body),
      headers: { "Content-Type": "application/json", ...headers },
    });
  }

  /** POST until the outcome is known. The server applies `idempotencyKey` at most once. */
  async saveOnce(path, body, idempotencyKey, query) {
    const deadline = performance.now() + SAVE_TIMEOUT_MS;
    while (performance.now() < deadline) {
      try {
        return await this.send("POST", path, body, { query, headers: { "Idempotency-Key": idempotencyKey } });
      } catch (error) {
        if (!error.isTransient) throw error;
        await new Promise((resolve) => setTimeout(resolve, SAVE_RETRY_INTERVAL_MS));
      }
    }
    throw new ApiError(
      "The server is unavailable, so it is unknown whether this was saved. " +
        "Press the button again: it cannot be saved twice.",
    );
  }

  uploadFile(path, file, query) {
    const headers = { "Content-Type": "application/octet-stream" };
    return this.#requestJson("POST", path, { body: file, query, headers, timeoutMs: UPLOAD_TIMEOUT_MS });
  }

  async downloadFile(path, filename, query) {
    const href = URL.createObjectURL(await this.#requestBlob("GET", path, { query }));
    Object.assign(document.createElement("a"), { href, download: filename }).click();
    setTimeout(() => URL.revokeObjectURL(href), REQUEST_TIMEOUT_MS);
  }

  async #requestJson(method, path, options) {
    const blob = await this.#requestBlob(method, path, options);
    return blob.size ? JSON.parse(await blob.text()) : null;
  }

  async #requestBlob(method, path, { query = {}, body, headers, timeoutMs = REQUEST_TIMEOUT_MS }) {
    const url = new URL(`../v1/${[...this.#prefix, ...path].map(encodeURIComponent).join("/")}`, location);
    url.search = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== null));
    let response, blob;
    try {
      response = await fetch(url, {
        method,
        body,
        headers: { Authorization: `Bearer ${this.#token}`, ...headers },
        cache: "no-store",
        signal: AbortSignal.timeout(timeoutMs),
      });
      blob = await response.blob();
    } catch {
      throw new ApiError("The server cannot be reached. Check your connection.");
    }
    if (response.status === 401) this.#onUnauthorized();
    if (!response.ok) throw await parseProblem(response, blob);
    return blob;
  }
}

async function parseProblem({ status, headers }, blob) {
  const problem = blob.type.startsWith("application/problem+json") ? JSON.parse(await blob.text()) : {};
  return new ApiError(problem.detail ?? `The server answered with status ${status}.`, {
    status,
    code: problem.code,
    retryAfterS: Number(headers.get("Retry-After")) || null,
  });
}
