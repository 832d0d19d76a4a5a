import { createElement } from "../dom.js";
import { joinDetails } from "../format.js";
import { translate } from "../i18n.js";
import { describeError } from "../problems.js";
import { describeIdentity } from "../roles.js";

/** Show the page's title, who is signed in, an `action` and, while the store cannot load, the reason. */
export function createTopBar({ session, store }, { title, detail, leading, action }) {
  document.title = `${title} · Cuesta`;
  const subtitle = joinDetails(describeIdentity(session.identity), detail);
  const bar = createElement(
    "div.top-bar",
    {},
    leading || createLogo(),
    createElement(
      "div.caption",
      {},
      createElement("h1", {}, title),
      createElement("span.detail", {}, subtitle),
    ),
    action,
  );
  const { error, data } = store.source;
  const message = error && [describeError(error), " ", data && translate("What you see may be out of date.")];
  return [bar, createElement("div.banner", { role: "alert" }, message)];
}

function createLogo() {
  const src = import.meta.resolve("../../icon.svg");
  return createElement("img", { src, alt: "Cuesta", width: 32, height: 32 });
}
