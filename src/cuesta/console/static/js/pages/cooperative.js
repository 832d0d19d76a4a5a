// The administrator's page: every ranch's queue, the most loaded gateways, and the backend nodes.

import { createEmptyState, createList, createRow, createSection, createTile } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { compareText, formatCount, formatNumber, joinDetails } from "../format.js";
import { Poller } from "../poller.js";
import { buildHref } from "../router.js";
import { rankGateways } from "../status.js";
import { createIcon } from "../symbols.js";
import { createGatewayRow, createGatewayTile } from "../views/gateways.js";
import { createSignOutButton } from "../views/ranch/more.js";
import { createTopBar } from "./top-bar.js";

const POLL_INTERVAL_MS = 5_000;
const MAX_GATEWAY_ROW_COUNT = 20;

export function createCooperativePage(session) {
  const header = createElement("header");
  const main = createElement("main.cooperative");
  const controller = new AbortController();
  const poller = new Poller({
    load: () => Promise.all(["ranches", "gateways", "nodes"].map((path) => session.api.listAll([path]))),
    intervalMs: POLL_INTERVAL_MS,
    signal: controller.signal,
    onChange: update,
  });

  function update() {
    patchChildren(
      header,
      createTopBar(
        { session, store: { poller } },
        { title: "Cooperative", action: createSignOutButton(session, "inverse") },
      ),
    );
    if (!poller.data) return;
    const [ranches, gateways, nodes] = poller.data;
    const sections = [
      createRanchSection(ranches),
      createGatewaySection(gateways, ranches),
      createNodeSection(nodes),
    ];
    patchChildren(main, createSummary(ranches, gateways, nodes), createElement("div.columns", {}, sections));
  }

  update();
  return {
    element: createElement("div.page", {}, header, main),
    showRoute: update,
    dispose: () => controller.abort(),
  };
}

function createSummary(ranches, gateways, nodes) {
  const sumField = (field) => ranches.reduce((sum, ranch) => sum + ranch[field], 0);
  const liveCount = nodes.filter((node) => node.is_live).length;
  return createElement(
    "div.tiles",
    {},
    createTile({
      tone: sumField("queue_length") ? "waiting" : "good",
      label: "Collars waiting",
      value: formatNumber(sumField("queue_length")),
      detail: `of ${formatNumber(sumField("collar_count"))} on ${formatCount(ranches.length, "ranch", "ranches")}`,
    }),
    createGatewayTile(gateways),
    createTile({
      tone: liveCount === nodes.length ? "good" : "bad",
      label: "Nodes live",
      value: formatNumber(liveCount),
      detail: `of ${formatCount(nodes.length, "node")}`,
    }),
  );
}

function createToneIcon(tone) {
  return createElement(`span.tone-icon.${tone}`, {}, createIcon(tone));
}

function createRanchSection(ranches) {
  const rows = ranches
    .toSorted((left, right) => compareText(left.name, right.name))
    .map((ranch) =>
      createRow({
        href: buildHref("ranches", ranch.id),
        leading: createToneIcon(selectQueueTone(ranch)),
        title: ranch.name,
        details: [joinDetails(formatCount(ranch.collar_count, "collar"), describeQueue(ranch))],
      }),
    );
  const emptyState = createEmptyState("No ranches yet. Create one with the cuesta command.");
  return createSection("Ranches", rows.length ? createList(rows) : emptyState);
}

function selectQueueTone(ranch) {
  if (ranch.queue_length >= ranch.queue_limit) return "bad";
  return ranch.queue_length ? "waiting" : "good";
}

function describeQueue(ranch) {
  if (!ranch.queue_length) return "none waiting";
  return `${formatNumber(ranch.queue_length)} waiting (limit ${formatNumber(ranch.queue_limit)})`;
}

function createGatewaySection(gateways, ranches) {
  const ranchesById = new Map(ranches.map((ranch) => [ranch.id, ranch]));
  const rows = rankGateways(gateways)
    .slice(0, MAX_GATEWAY_ROW_COUNT)
    .map((gateway) => createGatewayRow(gateway, ranchesById.get(gateway.ranch_id)));
  const emptyState = createEmptyState("No gateway has been heard yet.");
  return createSection("Gateways, longest queue first", rows.length ? createList(rows) : emptyState);
}

function createNodeSection(nodes) {
  const rows = nodes.map((node) => {
    const load = [
      formatCount(node.ranch_count, "ranch", "ranches"),
      formatCount(node.collar_count, "collar"),
    ];
    return createRow({
      leading: createToneIcon(node.is_live ? "good" : "bad"),
      title: node.address,
      details: [node.is_live ? joinDetails("Live", ...load) : "Down"],
    });
  });
  return createSection("Nodes", createList(rows));
}
