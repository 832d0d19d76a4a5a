// Finds an ear tag or a DevEUI in any ranch.

import {
  createEmptyState,
  createHint,
  createList,
  createPlaceholder,
  createRow,
  createStack,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { joinDetails } from "../../format.js";
import { createSearchInput } from "../../forms.js";
import { translate } from "../../i18n.js";
import { createIcon } from "../../symbols.js";

const POLL_INTERVAL_MS = 30_000;
const MAX_MATCH_COUNT = 50;

export function createSearchView({ api, buildLink, startPoller }) {
  const input = createSearchInput(translate("Ear tag or DevEUI"), () => poller.refresh());
  const poller = startPoller(loadMatches, POLL_INTERVAL_MS);
  const content = createStack();

  async function loadMatches() {
    const search = input.value.trim();
    return search ? api.get(["collars"], { search, limit: MAX_MATCH_COUNT }) : null;
  }

  function renderMatches() {
    if (poller.error) return createPlaceholder(poller);
    if (!poller.data) return createEmptyState(translate("Find an animal or a collar in any ranch."));
    if (!poller.data.items.length) return createEmptyState(translate("No ranch has that ear tag or DevEUI."));
    return [
      createList(poller.data.items.map((match) => createMatchRow(buildLink, match))),
      poller.data.has_more && createHint(translate("There are more matches. Enter more characters.")),
    ];
  }

  return { element: createStack(input, content), update: () => patchChildren(content, renderMatches()) };
}

function createMatchRow(buildLink, match) {
  const state = match.is_retired ? translate("Retired collar") : match.is_former && translate("Former ear tag");
  const route = state
    ? ["animal-history", match.animal_id ?? match.dev_eui]
    : ["animal", match.dev_eui];
  return createRow({
    href: buildLink("ranches", match.ranch_id, ...route),
    title: match.animal_id ?? match.dev_eui,
    details: [
      joinDetails(match.ranch_name, state || match.herd_id),
      match.animal_id && match.dev_eui,
    ],
    trailing: createIcon("forward"),
  });
}
