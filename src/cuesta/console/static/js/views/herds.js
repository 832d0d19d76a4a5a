// The start view: the three summary answers, then each herd's gate verdict.

import {
  createBar,
  createEmptyState,
  createLinkButton,
  createNotice,
  createStack,
  createTile,
} from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { describeFence, formatCount, formatDateTime, formatNumber } from "../format.js";
import { decideGate, needsVisit } from "../status.js";
import { createGatewayTile } from "./gateways.js";

const TONE_ORDER = ["bad", "waiting", "good", "neutral"];

export function createHerdsView(context) {
  const { store, map, buildLink } = context;
  const element = createStack();
  map.fitRanch();

  function update() {
    const gates = store.state.herds.map((herd) => ({ herd, ...decideGate(herd, store.poller.isCurrent) }));
    gates.sort((left, right) => TONE_ORDER.indexOf(left.tone) - TONE_ORDER.indexOf(right.tone));
    if (gates.length) {
      patchChildren(
        element,
        createSummary(context, gates),
        gates.map((gate) => createHerdCard(context, gate)),
      );
    } else {
      const importLink = createLinkButton("Import collars", buildLink("collar-import"), "primary");
      patchChildren(element, createEmptyState("This ranch has no collars yet."), importLink);
    }
  }

  return { element, update };
}

export function createGateStatus({ tone, title, detail, counts }) {
  const isInProgress = counts !== undefined && counts.waiting + counts.bad > 0;
  return [
    createNotice(tone, title, detail),
    isInProgress && createBar({ good: counts.good, empty: counts.waiting, bad: counts.bad }),
  ];
}

function createSummary({ store, buildLink }, gates) {
  const visitCount = store.state.collars.filter(needsVisit).length;
  return createElement(
    "div.tiles",
    {},
    createTile({
      tone: gates[0].tone,
      label: "Herds ready",
      value: formatNumber(gates.filter((gate) => gate.tone === "good").length),
      detail: `of ${formatCount(gates.length, "herd")}`,
    }),
    createTile({
      href: buildLink("animals", "find"),
      tone: visitCount ? "bad" : "good",
      label: "Animals to find",
      value: formatNumber(visitCount),
      detail: `of ${formatCount(store.state.collars.length, "animal")}`,
    }),
    createGatewayTile(store.state.gateways, buildLink("gateways")),
  );
}

function createHerdCard({ store, buildLink }, gate) {
  const { herd } = gate;
  const [nextMove] = herd.scheduled_edits;
  return createElement(
    "a.card",
    { href: buildLink("herd", herd.id) },
    createElement(
      "div.card-header",
      {},
      createElement("h2", {}, herd.id),
      createElement("span.detail", {}, describeFence(herd.current_edit)),
    ),
    createGateStatus(gate),
    nextMove &&
      createElement(
        "span.detail",
        {},
        `Next move: ${formatDateTime(nextMove.activate_at, store.state.ranch)}`,
      ),
  );
}
