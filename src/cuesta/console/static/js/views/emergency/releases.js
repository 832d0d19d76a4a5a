// The cooperative's releases across ranches. With an id in its route, it shows one of them.

import {
  createEmptyState,
  createLinkButton,
  createList,
  createParagraph,
  createPlaceholder,
  createRow,
  createSection,
  createStack,
  createToneIcon,
  createViewHeader,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { createProgressView } from "./progress.js";
import { describeOrigin, describeStage } from "./texts.js";

const POLL_INTERVAL_MS = 5_000;

export function createEmergencyView(context, releaseId) {
  if (releaseId) return createProgressView(context, releaseId);
  const { api, session, buildLink } = context;
  const poller = context.startPoller(() => api.get(["releases"]), POLL_INTERVAL_MS);
  const list = createStack();

  function update() {
    const rows = poller.data?.items.map((release) =>
      createRow({
        href: buildLink("emergency", release.id),
        leading: createToneIcon(release.is_hazard || !(release.undone_at || release.ended_at) ? "bad" : "neutral"),
        title: release.name,
        details: [describeOrigin(release), describeStage(release)],
      }),
    );
    const emptyState = createEmptyState(translate("The staff have released no herd yet."));
    patchChildren(list, rows ? (rows.length ? createList(rows) : emptyState) : createPlaceholder(poller));
  }

  const element = createStack(
    createViewHeader(translate("Emergency"), buildLink("dawn")),
    createParagraph(translate("For a fire or a flood: remove the fences of all herds in an area, or of whole ranches.")),
    hasRole(session.identity, "operator") &&
      createLinkButton(translate("Choose herds to release"), buildLink("emergency-selection"), "primary"),
    createSection(translate("Releases"), list),
  );
  return { element, update };
}
