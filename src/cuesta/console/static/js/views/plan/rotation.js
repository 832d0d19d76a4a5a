// Adds a rotation to a plan: the user taps paddocks in the order of grazing.

import { createButton, createHint } from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { createForm, createInputField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { createScheduleFields, numberFences, scheduleMoves } from "./sequence.js";

export function createRotationForm({ store, map }, { startTime, onMoves, onBack }) {
  const paddocks = store.listFeatures("paddock");
  const selection = new Set();
  const chips = createElement("div.chips");

  function togglePaddock(paddock) {
    if (!selection.delete(paddock)) selection.add(paddock);
    showSelection();
  }

  function showSelection() {
    const order = [...selection];
    const createChip = (paddock) =>
      createElement(
        "button.button.secondary",
        {
          type: "button",
          "aria-pressed": String(selection.has(paddock)),
          onclick: () => togglePaddock(paddock),
        },
        createElement("span.chip-number", {}, selection.has(paddock) && order.indexOf(paddock) + 1),
        paddock.name,
      );
    patchChildren(chips, paddocks.map(createChip));
    const createTarget = (paddock) => ({
      geometry: paddock.geometry,
      style: "target",
      onTap: () => togglePaddock(paddock),
    });
    map.showOverlay([...numberFences(order), ...paddocks.map(createTarget)]);
  }

  function addRotation(formData) {
    if (!selection.size) throw new Error(translate("Tap at least one paddock first."));
    const round = [...selection].map((paddock) => ({
      fence: { ...paddock, paddock_name: paddock.name },
      source: { paddock_id: paddock.id },
    }));
    onMoves(
      scheduleMoves(
        formData,
        Array(Number(formData.get("rounds")))
          .fill(round)
          .flat(),
      ),
    );
  }

  showSelection();
  map.fitGeometries(paddocks.map((paddock) => paddock.geometry));
  return createForm(
    {
      submitLabel: translate("Review plan"),
      secondaryButton: createButton(translate("Go back"), onBack),
      onSubmit: addRotation,
    },
    createHint(translate("Tap the paddocks in the order of grazing.")),
    chips,
    createScheduleFields(startTime),
    createInputField(translate("Rounds"), { type: "number", name: "rounds", value: 1, min: 1, max: 50 }),
  );
}
