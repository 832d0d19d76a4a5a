// The start view: the three summary answers, then each herd's readiness.

import {
  createBar,
  createCardHeader,
  createEmptyState,
  createHint,
  createLinkButton,
  createNotice,
  createStack,
  createTile,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatNumber } from "../../format.js";
import { translate } from "../../i18n.js";
import { createMarks, isRisk } from "../../operations/warnings.js";
import { describeFence, describeNextMove, describeReadiness } from "../../status.js";
import { createGatewayTile } from "../gateways/gateways.js";

const READINESS_ORDER = ["needs_attention", "waiting", "ready", "no_fence"];

export function createHerdsView(context) {
  const { store, map, buildLink, canEdit } = context;
  const element = createStack();
  map.fitRanch();

  function update() {
    const getRank = (herd) => READINESS_ORDER.indexOf(herd.readiness);
    const herds = store.state.herds.toSorted((left, right) => getRank(left) - getRank(right));
    if (herds.length) {
      patchChildren(
        element,
        createSummary(context, herds),
        herds.map((herd) => createHerdCard(context, herd)),
      );
    } else {
      const importLink = createLinkButton(translate("Import collars"), buildLink("collar-import"), "primary");
      patchChildren(
        element,
        createEmptyState(translate("This ranch has no collars yet.")),
        canEdit && importLink,
      );
    }
  }

  return { element, update };
}

export function createReadinessNotice({ tone, title, detail, animals, counts }) {
  return [createNotice(tone, title, detail, animals), (counts?.empty > 0 || counts?.bad > 0) && createBar(counts)];
}

function createSummary({ store, buildLink }, herds) {
  const { collars, gateways } = store.state;
  const { isCurrent } = store.source;
  const attentionCount = collars.filter((collar) => collar.needs_attention).length;
  return createElement(
    "div.tiles",
    {},
    createTile({
      tone: describeReadiness(herds[0], isCurrent).tone,
      label: translate("Herds ready"),
      value: isCurrent ? formatNumber(herds.filter((herd) => herd.readiness === "ready").length) : "?",
      detail: translate("of {count}", { count: herds.length }),
    }),
    createTile({
      href: buildLink("animals", "find"),
      tone: attentionCount ? "bad" : "good",
      label: translate("Animals to find"),
      value: formatNumber(attentionCount),
      detail: translate("of {count}", { count: collars.length }),
    }),
    createGatewayTile(gateways, buildLink("gateways")),
  );
}

function createHerdCard({ store, buildLink }, herd) {
  const [nextMove] = herd.scheduled_edits;
  return createElement(
    "a.card",
    { href: buildLink("herd", herd.id) },
    createCardHeader(herd.id, describeFence(herd.current_edit)),
    createReadinessNotice(describeReadiness(herd, store.source.isCurrent)),
    createMarks(herd.warnings.filter(isRisk).slice(0, 1)),
    nextMove && createHint(describeNextMove(nextMove, store.state.ranch)),
  );
}
