// Requests a ranch's collars, by far the largest response, while the other modules are still loading.

import { parseRoute } from "./router.js";
import { createClient, getToken } from "./session.js";

let prefetched = prefetchCollars().catch(() => null); // The page repeats a failed request, and shows why.

async function prefetchCollars() {
  if (!getToken()) return null;
  const api = createClient(getToken());
  const [section, routeRanchId] = parseRoute();
  const ranchId = section === "ranches" ? routeRanchId : (await api.get(["identity"])).ranch_id;
  return ranchId && { ranchId, page: await api.selectRanch(ranchId).get(["collar-changes"]) };
}

/** Return the first page of the ranch's change feed, or null. Only the first call can return one. */
export async function takePrefetchedCollars(ranchId) {
  const request = prefetched;
  prefetched = null;
  const result = await request;
  return result?.ranchId === ranchId ? result.page : null;
}
