// Sends a page's slowest request while the other modules are still loading: the first page of a ranch's
// change feed, or the cooperative's dawn.

import { parseRoute } from "./router.js";
import { createClient, getToken } from "./session.js";

let prefetched = prefetchResponse().catch(() => null); // The page repeats a failed request, and shows why.

async function prefetchResponse() {
  if (!getToken()) return null;
  const api = createClient(getToken());
  const [section, routeRanchId] = parseRoute();
  const ranchId = section === "ranches" ? routeRanchId : (await api.get(["identity"])).ranch_id;
  return { ranchId, response: await api.get(ranchId ? ["ranches", ranchId, "collar-changes"] : ["dawn"]) };
}

/** Return the response for `ranchId`, which is null for the cooperative. Only the first call can return one. */
export async function takePrefetchedResponse(ranchId) {
  const request = prefetched;
  prefetched = null;
  const result = await request;
  return result?.ranchId === ranchId ? result.response : null;
}
