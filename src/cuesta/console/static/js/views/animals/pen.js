// Gives one animal a fence of its own.

import { createNotFoundView } from "../../components.js";
import { getNextDawn } from "../../format.js";
import { createInputField, createRadioGroup, showFieldIf } from "../../forms.js";
import { translate } from "../../i18n.js";
import { locateCollar } from "../../map/coordinates.js";
import { createFenceFormView } from "../../operations/fence-form.js";
import { getAnimalName } from "../../status.js";

const END_OPTIONS = { manual: [translate("When I return it")], scheduled: [translate("At a set time")] };

export function createPenView(context, devEui) {
  const { store } = context;
  const collar = store.findCollar(devEui);
  if (!collar) return createNotFoundView();
  const endChoice = createRadioGroup(translate("It follows its herd again"), "end", END_OPTIONS, "manual");
  const timeField = createInputField(translate("From"), {
    type: "datetime-local",
    name: "time",
    value: getNextDawn(store.state.ranch),
  });
  showFieldIf(timeField, endChoice, (value) => value === "scheduled");

  const options = {
    title: translate("Pen {name}", { name: getAnimalName(collar) }),
    herd: store.findHerd(collar.herd_id),
    markedShapes: [{ geometry: locateCollar(collar), style: "highlight", label: getAnimalName(collar) }],
    returnRoute: ["animal", devEui],
    buildRequest: (formData) => ({
      path: ["edits"],
      body: { dev_euis: [devEui], until_local: formData.get("time"), scheduled_moves: "cancel" },
    }),
  };
  return createFenceFormView(context, options, endChoice, timeField);
}
