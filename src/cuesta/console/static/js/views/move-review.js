// The second step of a move: exactly what collars will enforce, its warnings, and the button that saves it.

import { createButton, createFacts, createNotice, createSection, createWarning } from "../components.js";
import { formatArea, formatCount, formatDateTime } from "../format.js";
import { createChoice, createForm } from "../forms.js";
import { createPoint } from "../map/coordinates.js";

export function createMoveReview({ api, store, map, navigate }, { path, request, preview, onBack }) {
  const { transit, destination = preview } = preview;
  const warnings = [...(transit?.warnings ?? []), ...destination.warnings];
  map.showOverlay([
    { geometry: transit?.geometry, style: "reference" },
    { geometry: destination.geometry, style: "draft" },
    ...warnings
      .flatMap((warning) => warning.locations)
      .map((position) => ({ geometry: createPoint(position), style: "highlight" })),
  ]);
  map.fitHerd(store.findHerd(request.herd_id), destination.geometry);

  async function saveMove(formData, saveOnce) {
    const body = { ...request, confirm_far_fence: formData.has("far") };
    await saveOnce(api, { path: [path], body }, `Move ${request.herd_id}`);
    await store.refresh();
    navigate("herd", request.herd_id);
  }

  const { ranch } = store.state;
  return createForm(
    {
      submitLabel: `Send to ${formatCount(destination.collar_count, "collar")}${request.urgent ? " urgently" : ""}`,
      secondaryButton: createButton("Change", onBack),
      onSubmit: saveMove,
    },
    transit && createPreviewSection("Transit fence", transit, ranch),
    createPreviewSection("New fence", destination, ranch),
    warnings.some((warning) => warning.code === "far_from_herd") &&
      createChoice(
        { type: "checkbox", name: "far", required: true },
        "The fence is meant to be this far away",
      ),
  );
}

function createPreviewSection(title, { area_ha: areaHa, activate_at: activateAt, warnings }, ranch) {
  const applies = activateAt
    ? `${formatDateTime(activateAt, ranch)} (${ranch.time_zone})`
    : "As each collar receives it";
  return createSection(
    title,
    createFacts(...Object.entries({ Area: formatArea(areaHa), Applies: applies })),
    warnings.length
      ? warnings.map(({ message }) => createWarning(message))
      : createNotice("good", "No warnings"),
  );
}
