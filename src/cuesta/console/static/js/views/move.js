// The first step of a move: where and when. Submitting it only requests a dry run for review.

import { createEmptyState, createStack, createViewHeader } from "../components.js";
import { createElement } from "../dom.js";
import { convertToLocalTime, formatArea, joinDetails } from "../format.js";
import { createField, createForm, createRadioGroup, showStep } from "../forms.js";
import { MAX_FENCE_CORNER_COUNT, PolygonEditor } from "../map/polygon-editor.js";
import { createScheduledMovesField } from "./herd-actions.js";
import { createMoveReview } from "./move-review.js";

const DEFAULT_DELAY_S = 2 * 3600;
const TIMING_OPTIONS = {
  now: ["Now", "Applies on arrival"],
  urgent: ["Urgently", "Ahead of other moves"],
  scheduled: ["At a set time", "All switch together"],
  transit: ["Via transit fence", "Covers both paddocks"],
};

export function createMoveView(context, herdId) {
  const { api, store, buildLink } = context;
  // The herd as the user saw it: the API refuses the move if someone else has changed its fence since.
  const herd = store.findHerd(herdId);
  if (!herd) return { element: createEmptyState("This herd does not exist.") };
  const destination = createDestinationField(context, herd);
  const form = createForm(
    { submitLabel: "Review move", onSubmit: reviewMove },
    destination.element,
    createTimingField(store.state.ranch),
    createScheduledMovesField(herd),
  );
  const step = createStack(form);

  async function reviewMove(formData) {
    const fence = destination.getFence();
    const path = formData.get("timing") === "transit" ? "transit-moves" : "edits";
    const request = {
      ...fence,
      herd_id: herd.id,
      expected_version: herd.version,
      urgent: formData.get("timing") === "urgent",
      activate_at_local: formData.get("activate_at_local"),
      scheduled_moves: formData.get("scheduled_moves"),
    };
    const preview = await context.map.markErrors(
      api.send("POST", [path, "dry-run"], { ...request, confirm_far_fence: true }),
    );
    if (!step.isConnected) return;
    destination.editor.setHidden(true);
    function onBack() {
      showStep(step, form);
      destination.showSelection(fence.geometry);
    }
    showStep(step, createMoveReview(context, { path, request, preview, onBack }));
  }

  const element = createStack(createViewHeader(`Move ${herd.id}`, buildLink("herd", herd.id)), step);
  return { element, hasUnsavedChanges: () => destination.editor.isModified };
}

function createDestinationField({ store, map, signal }, herd) {
  const editor = new PolygonEditor(map, MAX_FENCE_CORNER_COUNT, signal);
  const currentGeometry = herd.current_edit?.geometry;
  const paddocks = store.state.features.filter((feature) => feature.kind === "paddock");
  const choices = [
    { label: "Draw a new fence" },
    ...(currentGeometry ? [{ label: "Adjust the current fence", geometry: currentGeometry }] : []),
    ...paddocks.map((paddock) => ({
      label: joinDetails(paddock.name, formatArea(paddock.area_ha)),
      paddock,
    })),
  ];
  const options = choices.map(({ label }) => createElement("option", {}, label));
  const select = createElement("select", { onchange: () => showSelection() }, options);

  function showSelection(draftGeometry) {
    const { paddock, geometry } = choices[select.selectedIndex];
    map.showOverlay([{ geometry: paddock?.geometry, style: "draft" }]);
    map.fitHerd(herd, paddock?.geometry, draftGeometry);
    editor.setHidden(Boolean(paddock));
    editor.start(draftGeometry ?? geometry);
  }

  function getFence() {
    const { paddock } = choices[select.selectedIndex];
    return paddock ? { paddock_id: paddock.id } : { geometry: editor.finish() };
  }

  showSelection();
  return { element: [createField("Destination", select), editor.element], editor, showSelection, getFence };
}

function createTimingField(ranch) {
  const input = createElement("input", {
    type: "datetime-local",
    name: "activate_at_local",
    value: convertToLocalTime(Date.parse(ranch.time) + 1000 * DEFAULT_DELAY_S, ranch),
    required: true,
  });
  const timeField = createField(`Destination applies from (${ranch.time_zone} time)`, input);
  const radioGroup = createRadioGroup("When", "timing", TIMING_OPTIONS, "now");

  function showTimeField(timing) {
    // A disabled input is left out of the form's data.
    input.disabled = timeField.hidden = timing === "now" || timing === "urgent";
  }

  radioGroup.addEventListener("change", (event) => showTimeField(event.target.value));
  showTimeField("now");
  return [radioGroup, timeField];
}
