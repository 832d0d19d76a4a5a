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

/** Return what the view has saved in this entry of the browser's history, such as its filters. */
export function getViewState() {
  return history.state?.view ?? {};
}

export function saveViewState(fields) {
  history.replaceState({ ...history.state, view: { ...getViewState(), ...fields } }, "");
}
