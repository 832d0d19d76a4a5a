// Warns of the collars that may still switch to a scheduled move that was cancelled.

import { createErrorNotice, createSection, createWarning } from "../components.js";
import { createAnimalList } from "./animals.js";

const RECENT_EDIT_COUNT = 20;

/** Return { refresh(herd), render(herd) }. `onChange` is called when a refresh ends. */
export function createCancelledMoveWarning(context, onChange) {
  let result = { devEuis: new Set() };
  let isLoading = false;

  async function refresh(herd) {
    if (isLoading) return;
    isLoading = true;
    result = await fetchSwitchingDevEuis(context.api, herd).then(
      (devEuis) => ({ devEuis }),
      (error) => ({ ...result, error }),
    );
    isLoading = false;
    onChange();
  }

  function render(herd) {
    const collars = herd.collars.filter((collar) => result.devEuis.has(collar.dev_eui));
    if (!collars.length) return result.error && createErrorNotice(result.error);
    return createSection(
      `May still switch (${collars.length})`,
      createWarning("These collars have not confirmed that a scheduled move was cancelled or replaced."),
      createAnimalList(context, collars),
    );
  }

  return { refresh, render };
}

async function fetchSwitchingDevEuis(api, herd) {
  const lagging = herd.collars.filter((collar) => collar.confirmed_version < collar.desired_version);
  if (!lagging.length) return new Set();
  const liveEditIds = [herd.current_edit, ...herd.scheduled_edits].map((edit) => edit?.id);
  const { items } = await api.get(["edits"], { herd_id: herd.id, limit: RECENT_EDIT_COUNT });
  const withdrawn = items.filter(
    (edit) =>
      edit.activate_at &&
      !liveEditIds.includes(edit.id) &&
      lagging.some((collar) => collar.confirmed_version < Math.max(...edit.versions)),
  );
  const lists = await Promise.all(
    withdrawn.map((edit) => api.listAll(["edits", edit.id, "collars"], { may_still_switch: true })),
  );
  return new Set(lists.flat().map((collar) => collar.dev_eui));
}
