// Routes live in the URL fragment: #/ranches/RANCH/herd/HERD.

export function buildHref(...segments) {
  return `#/${segments.map(encodeURIComponent).join("/")}`;
}

export function parseRoute() {
  try {
    return location.hash.split("/").slice(1).filter(Boolean).map(decodeURIComponent);
  } catch {
    return []; // A malformed escape leads to the start page.
  }
}
