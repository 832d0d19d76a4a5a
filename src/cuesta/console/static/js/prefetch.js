// Sends a page's first requests while the other modules are still loading: the identity, and the first page of
// a ranch's change feed or the cooperative's dawn.

import { parseRoute } from "./router.js";
import { createClient, getToken } from "./session.js";

export const DAWN_QUERY = { limit: 500 };

const token = getToken();
const responses = new Map();

function prefetchResponse(path, query) {
  const response = createClient(token)
    .get(path, query)
    .catch(() => null); // The page repeats a failed request, and shows why.
  responses.set(path.join("/"), response);
  return response;
}

async function prefetchPage() {
  const identity = prefetchResponse(["identity"]);
  const [section, routeRanchId] = parseRoute();
  const ranchId = section === "ranches" ? routeRanchId : (await identity)?.ranch_id;
  if (ranchId) prefetchResponse(["ranches", ranchId, "collar-changes"]);
  else if (ranchId === null) prefetchResponse(["dawn"], DAWN_QUERY);
}

/** Return the response for `path` once, if it was prefetched with the current token. */
export async function takePrefetchedResponse(...path) {
  const response = responses.get(path.join("/"));
  responses.delete(path.join("/"));
  return token === getToken() ? response : null;
}

if (token) prefetchPage();
