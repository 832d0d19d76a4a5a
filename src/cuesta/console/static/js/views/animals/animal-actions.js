// Operations on animals and their collars that need no drawing.

import { createParagraph } from "../../components.js";
import { createField, createIdField, createInputField, createSelect, showFieldIf } from "../../forms.js";
import { createElement } from "../../dom.js";
import { translate } from "../../i18n.js";
import { describeAnimals } from "../../operations/change-summary.js";
import { promptAndReview, reviewInDialog } from "../../operations/review.js";
import { getAnimalName } from "../../status.js";

// Labels print a DevEUI or a key in groups.
const removeSeparators = (text) => text.replace(/[\s:-]/g, "");

/** Put `collars` in another herd, or in a new one. The review names the animals that would lose their fence. */
export function promptForHerd(context, collars, onSaved) {
  const { store } = context;
  const body = { dev_euis: collars.map((collar) => collar.dev_eui), confirm_fence_removal: true };
  const animals = describeAnimals(store, body.dev_euis);
  const sourceIds = [...new Set(collars.map((collar) => collar.herd_id))];
  const targetIds = store.state.herds
    .map(({ id }) => id)
    .filter((id) => sourceIds.some((sourceId) => sourceId !== id));

  function createOperation(formData) {
    const [target, source, id] = [
      formData.get("target"),
      formData.get("source") ?? sourceIds[0],
      formData.get("id")?.trim(),
    ];
    const request = target
      ? { path: ["herds", target, "collars"], body }
      : { path: ["herds"], body: { ...body, id, copy_plan_from: source } };
    const result = target
      ? translate("{target} gains {animals}.", { target, animals })
      : translate("The new herd {id} has {animals}, and a copy of the fence and the plan of {source}.", {
          id,
          animals,
          source,
        });
    return {
      submitLabel: translate("Save"),
      herd: store.findHerd(target || source),
      buildRequest: () => request,
      createDetails: () => createParagraph(result),
      onSaved,
    };
  }

  const targetSelect = createSelect({ name: "target" }, [
    ["", translate("A new herd")],
    ...targetIds.map((id) => [id, id]),
  ]);
  const newHerdFields = createElement(
    "div.stack",
    {},
    createIdField(translate("Name")),
    sourceIds.length > 1 &&
      createField(
        translate("With the fence and the plan of"),
        createSelect(
          { name: "source" },
          sourceIds.map((id) => [id, id]),
        ),
      ),
  );
  showFieldIf(newHerdFields, targetSelect, (value) => !value);
  promptAndReview(
    context,
    translate("Change herd"),
    createOperation,
    createField(translate("Into the herd"), targetSelect),
    newHerdFields,
  );
}

export function reviewRejoin(context, collar) {
  reviewInDialog(context, {
    title: translate("Return {name} to the herd", { name: getAnimalName(collar) }),
    submitLabel: translate("Return to herd"),
    herd: context.store.findHerd(collar.herd_id),
    buildRequest: () => ({ path: ["rejoin"], body: { dev_euis: [collar.dev_eui] } }),
  });
}

export function promptForReplacement(context, collar) {
  const name = getAnimalName(collar);

  function createOperation(formData) {
    const body = {
      dev_eui: removeSeparators(formData.get("collar")).toUpperCase(),
      key: removeSeparators(formData.get("key")) || null,
    };
    const parameters = { name, oldCollar: collar.dev_eui, newCollar: body.dev_eui };
    return {
      submitLabel: translate("Replace collar"),
      buildRequest: () => ({ path: ["collars", collar.dev_eui, "replace"], body }),
      createDetails: () =>
        createParagraph(
          translate(
            "{name} gets collar {newCollar}, and keeps its herd and its plan. Collar {oldCollar} is retired.",
            parameters,
          ),
        ),
      onSaved: () => context.navigate("animal", body.dev_eui),
    };
  }

  promptAndReview(
    context,
    translate("Replace the collar of {name}", { name }),
    createOperation,
    createInputField(translate("DevEUI of the new collar"), {
      name: "collar",
      autocomplete: "off",
      autocapitalize: "characters",
    }),
    createInputField(translate("Its key, if it has its own"), {
      name: "key",
      autocomplete: "off",
      required: false,
    }),
  );
}

export function promptForEarTag(context, collar) {
  const name = getAnimalName(collar);

  function createOperation(formData) {
    const tag = formData.get("tag").trim();
    const body = { animal_id: tag, is_same_animal: true };
    return {
      submitLabel: translate("Save"),
      buildRequest: () => ({ method: "PATCH", path: ["collars", collar.dev_eui], body }),
      createDetails: () =>
        createParagraph(
          translate("{name} gets the ear tag {tag}, and keeps its collar and its history.", { name, tag }),
        ),
    };
  }

  promptAndReview(
    context,
    translate("Correct the ear tag of {name}", { name }),
    createOperation,
    createInputField(translate("New ear tag"), { name: "tag", autocomplete: "off", maxLength: 200 }),
  );
}

export function confirmRetirement(context, collar) {
  const parameters = { name: getAnimalName(collar), herd: collar.herd_id };
  reviewInDialog(context, {
    title: translate("Retire the collar of {name}", parameters),
    submitLabel: translate("Retire collar"),
    variant: "danger",
    buildRequest: () => ({ method: "DELETE", path: ["collars", collar.dev_eui] }),
    createDetails: () =>
      createParagraph(translate("{name} leaves {herd} and gets no more fences.", parameters)),
    onSaved: () => context.navigate("animals"),
  });
}

export function confirmTheft(context, collar) {
  const parameters = { name: getAnimalName(collar), herd: collar.herd_id };
  reviewInDialog(context, {
    title: translate("Mark the collar of {name} as stolen", parameters),
    submitLabel: translate("Mark as stolen"),
    variant: "danger",
    buildRequest: () => ({ method: "PUT", path: ["collars", collar.dev_eui, "theft"] }),
    createDetails: () =>
      createParagraph(
        translate("{name} leaves {herd} and gets no more fences. The collar's position is still recorded.", parameters),
      ),
    onSaved: () => context.navigate("stolen"),
  });
}
