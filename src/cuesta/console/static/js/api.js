// The HTTP client. A path is an array of segments, each of which is escaped.

const PAGE_SIZE = 10_000;
const REQUEST_TIMEOUT_MS = 15_000;
const STREAM_TIMEOUT_MS = 8_000; // A stream has a message or a comment every 2 s.
const TIMEOUT_REASON = new Error("timeout");
const UPLOAD_TIMEOUT_MS = 180_000;
// A proxy's own response, even a 4xx, says nothing about the request or its token.
const PROXY_PROBLEM = { status: 502, code: "server_unavailable" };

export class ApiError extends Error {
  /** `problem` is the response's problem details. Its `status` is 0 if no response arrived. */
  constructor({ status, code, detail = code, parameters = {}, errors = [] }, retryAfterS = null) {
    super(detail);
    Object.assign(this, { status, code, parameters, errors, retryAfterS });
  }

  get isTransient() {
    return [0, 502, 503, 504].includes(this.status);
  }

  /** Every other refusal precedes the lookup of the idempotency key. */
  get refusesEarlierAttempts() {
    if (["queue_full", "too_many_edits"].includes(this.code)) return true;
    return [404, 409, 413, 422].includes(this.status);
  }
}

export function createRandomId() {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}

export class ApiClient {
  #credentials;
  #prefix;

  /** `credentials` is { getToken(), onUnauthorized?(error), onForbidden?() }. */
  constructor(credentials, prefix = []) {
    this.#credentials = credentials;
    this.#prefix = prefix;
  }

  selectRanch(ranchId) {
    return new ApiClient(this.#credentials, ["ranches", ranchId]);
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

  /** Yield the JSON of each server-sent event. EventSource cannot send a token. */
  async *streamMessages(path, query, signal) {
    const options = { query, signal, timeoutMs: STREAM_TIMEOUT_MS };
    const response = await this.#request("GET", path, options, async (each) => each);
    if (!response?.headers.get("Content-Type")?.startsWith("text/event-stream")) throw new ApiError(PROXY_PROBLEM);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    const readChunk = () => reader.read().catch(throwNetworkError);
    let partialLine = "";
    try {
      for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
        const lines = chunk.value.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop();
        for (const line of lines) if (line.startsWith("data:")) yield JSON.parse(line.slice("data:".length));
      }
    } finally {
      reader.cancel().catch(() => {});
    }
  }

  /** `options` is { query, headers, signal, timeoutMs }. */
  send(method, path, body, options = {}) {
    const headers = { "Content-Type": "application/json", ...options.headers };
    return this.#requestJson(method, path, { ...options, headers, body: JSON.stringify(body) });
  }

  /** `options` is { query, headers, signal }. */
  async uploadFile(path, file, options) {
    const headers = { "Content-Type": "application/octet-stream", ...options.headers };
    try {
      return await this.#requestJson("POST", path, { ...options, body: file, headers, timeoutMs: UPLOAD_TIMEOUT_MS });
    } catch (error) {
      throw Object.assign(error, { isFileError: [409, 413, 422].includes(error.status) });
    }
  }

  async downloadFile(path, filename, query) {
    const blob = await this.#request("GET", path, { query }, (response) => readDownload(response, filename));
    const href = URL.createObjectURL(blob);
    Object.assign(document.createElement("a"), { href, download: filename }).click();
    setTimeout(() => URL.revokeObjectURL(href), REQUEST_TIMEOUT_MS);
  }

  #requestJson(method, path, options) {
    return this.#request(method, path, options, (response) => response.json());
  }

  async #request(method, path, { query = {}, body, headers, signal, timeoutMs }, readBody) {
    const segments = [...this.#prefix, ...path];
    // Even when escaped, these segments would address another resource.
    if (segments.some((segment) => /^\.{0,2}$|\//.test(segment)))
      throw new ApiError({ status: 422, code: "invalid_id" });
    const url = new URL(`../v1/${segments.map(encodeURIComponent).join("/")}`, location);
    for (const [name, value] of Object.entries(query)) {
      for (const item of [value ?? []].flat()) url.searchParams.append(name, item);
    }
    const timeout = createIdleTimeout(timeoutMs ?? REQUEST_TIMEOUT_MS);
    const signals = [timeout.signal, signal].filter(Boolean);
    const response = await fetch(url, {
      method,
      body,
      headers: { Authorization: `Bearer ${this.#credentials.getToken()}`, ...headers },
      cache: "no-store",
      signal: AbortSignal.any(signals),
    }).catch(throwNetworkError);
    if (response.status === 204) return null;
    if (response.ok) return readBody(timeout.watchResponse(response)).catch(throwNetworkError);
    const error = await parseProblem(response).catch(throwNetworkError);
    if (error.status === 401) this.#credentials.onUnauthorized?.(error);
    if (error.status === 403) this.#credentials.onForbidden?.();
    throw error;
  }
}

/** Each chunk of a body restarts the timeout, because a large map takes minutes on a slow link. */
function createIdleTimeout(timeoutMs) {
  const controller = new AbortController();
  let timer;
  function restartTimer() {
    clearTimeout(timer);
    timer = setTimeout(() => controller.abort(TIMEOUT_REASON), timeoutMs);
  }
  function transform(chunk, output) {
    restartTimer();
    output.enqueue(chunk);
  }
  const watchResponse = ({ body, headers }) =>
    new Response(body?.pipeThrough(new TransformStream({ transform })), { headers });
  restartTimer();
  return { signal: controller.signal, watchResponse };
}

/** A proxy can truncate a file, or replace it with a web page. */
async function readDownload(response, filename) {
  const blob = await response.blob();
  const isReplaced = blob.type.startsWith("text/html") && !filename.endsWith(".html");
  return isReplaced || blob.size < Number(response.headers.get("File-Size")) ? throwNetworkError() : blob;
}

function throwNetworkError(cause) {
  const isTimeout = cause === TIMEOUT_REASON;
  throw Object.assign(new ApiError({ status: 0, code: "network_error" }), { isTimeout });
}

async function parseProblem(response) {
  const { status, headers } = response;
  const isProblem = headers.get("Content-Type")?.startsWith("application/problem+json");
  const problem = isProblem ? await response.json() : {};
  const isFromApi =
    (problem.type ?? "about:blank") === "about:blank" && problem.status === status && typeof problem.code === "string";
  return new ApiError(isFromApi ? problem : PROXY_PROBLEM, Number(headers.get("Retry-After")) || null);
}
