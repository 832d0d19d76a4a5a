// A view that gives a herd or some of its animals a fence: first the destination, then the review.

import { createButton, createHint, createNotice, createStack, createViewHeader } from "../components.js";
import { createForm, showStep } from "../forms.js";
import { translate } from "../i18n.js";
import { describeEstimate } from "../status.js";
import { createDestinationField } from "./destination-field.js";
import { showReview } from "./review.js";
import { createAllClear } from "./warnings.js";

/**
 * `buildRequest(formData)` returns { path, body } without the fence, and `checkPreview?(formData, preview)`
 * throws if the result contradicts the form. The view ends at `returnRoute`.
 */
export function createFenceFormView(context, options, ...fields) {
  const { title, herd, returnRoute, buildRequest, checkPreview, markedShapes = [] } = options;
  const { map, buildLink, navigate } = context;
  const destination = createDestinationField(context, herd, markedShapes);
  const form = createForm(
    { submitLabel: translate("Review move"), onSubmit: reviewMove },
    destination.element,
    fields,
  );
  const step = createStack(form);

  function reviewMove(formData) {
    const { path, body } = buildRequest(formData);
    // The review asks for consent to a distant fence.
    const request = { path, body: { ...body, ...destination.getFence(), confirm_far_fence: true } };
    const operation = {
      title,
      herd,
      submitLabel: body.urgent ? translate("Send to the collars urgently") : translate("Send to the collars"),
      buildRequest: () => request,
      checkPreview: (preview) => checkPreview?.(formData, preview),
      createDetails: showPreview,
      createRemedy: offerCorridor,
      onSaved: () => navigate(...returnRoute),
    };
    return showReview(context, step, operation, showForm);
  }

  function showPreview(preview) {
    const { transit, destination: edit = preview } = preview;
    destination.editor.setHidden(true);
    map.showOverlay([
      ...markedShapes,
      { geometry: transit?.geometry, style: "reference" },
      { geometry: edit.previous_geometry, style: "handover" },
      { geometry: edit.geometry, style: "draft" },
    ]);
    map.fitHerd(herd, edit.geometry);
    return [
      createAllClear(preview.warnings),
      edit.previous_geometry && createHandoverNotice(preview.warnings),
      edit.estimate &&
        createHint(translate("Delivery: {estimate}.", { estimate: describeEstimate(edit.estimate) })),
    ];
  }

  function offerCorridor({ parameters }) {
    const transitChoice = form.querySelector("[name=timing][value=transit]");
    function selectTransit() {
      showForm();
      transitChoice.click();
      transitChoice.scrollIntoView({ block: "center" });
    }
    const isOffered = transitChoice && !transitChoice.checked && parameters.reason === "fences_do_not_join";
    return isOffered && createButton(translate("Add a corridor"), selectTransit);
  }

  function showForm() {
    showStep(step, form);
    destination.showSelection();
  }

  return {
    element: createStack(createViewHeader(title, buildLink(...returnRoute)), step),
    hasUnsavedChanges: () => destination.editor.isModified,
  };
}

const UNFENCED_WARNING_CODES = ["no_handover", "unfenced_walk", "animals_outside", "fence_removed"];

function createHandoverNotice(warnings) {
  return warnings.some(({ code }) => UNFENCED_WARNING_CODES.includes(code))
    ? createHint(
        translate("The other collars keep the previous fence open until their animal has walked in."),
      )
    : createNotice(
        "good",
        translate("The previous fence stays open until each animal has walked into the new one."),
      );
}
