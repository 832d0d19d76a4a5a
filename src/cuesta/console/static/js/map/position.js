// A position as text that can be copied, with links that navigate to it.

import { createElement } from "../dom.js";
import { translate } from "../i18n.js";

/** Format a GeoJSON position as navigation applications read it: latitude first, with decimal points. */
export function formatPosition([longitude, latitude]) {
  return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}`;
}

/** Only Android opens a geo: link, so the two common map services have links of their own. */
export function createNavigationLinks(position) {
  const query = formatPosition(position).replace(" ", "");
  const links = [
    ["Google Maps", `https://www.google.com/maps/search/?api=1&query=${query}`],
    ["Apple Maps", `https://maps.apple.com/?ll=${query}&q=${query}`],
  ].map(([label, href]) => createElement("a", { href, target: "_blank", rel: "noreferrer" }, label));
  const geoLink = createElement("a", { href: `geo:${query}?q=${query}` }, translate("Other app"));
  return createElement("span.navigation-links", {}, links, geoLink);
}
