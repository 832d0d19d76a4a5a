// Adds strips to a plan. The server cuts the paddock, and the map follows each change of the form.

import { createButton, createErrorNotice, createHint } from "../../components.js";
import { createElement, setChildren } from "../../dom.js";
import { formatArea } from "../../format.js";
import {
  createChoice,
  createField,
  createFieldRow,
  createForm,
  createInputField,
  createSelect,
} from "../../forms.js";
import { translate } from "../../i18n.js";
import { describePaddock } from "../../status.js";
import { createScheduleFields, scheduleMoves, showNumberedFences } from "./sequence.js";

const DIRECTIONS = [
  translate("North"),
  translate("North-east"),
  translate("East"),
  translate("South-east"),
  translate("South"),
  translate("South-west"),
  translate("West"),
  translate("North-west"),
].map((label, index) => [45 * index, label]);

export function createStripsForm({ api, store, map }, { startTime, onMoves, onBack }) {
  const paddocks = store.listFeatures("paddock");
  const summary = createElement("div", { role: "status" });
  let previewCount = 0;

  async function fetchStrips(formData) {
    const paddock = paddocks[formData.get("paddock")];
    const { strips } = await api.send("POST", ["paddocks", paddock.id, "strips"], {
      count: Number(formData.get("count")),
      bearing_deg: Number(formData.get("bearing")),
      back_fence: formData.has("back"),
    });
    return strips.map((strip) => ({ ...strip, paddock_name: strip.name }));
  }

  async function previewStrips() {
    const previewIndex = ++previewCount;
    const { strips = [], error } = await fetchStrips(new FormData(form)).then(
      (strips) => ({ strips }),
      (error) => ({ error }),
    );
    if (previewIndex !== previewCount || !form.isConnected) return;
    showNumberedFences(map, strips);
    setChildren(
      summary,
      error
        ? createErrorNotice(error)
        : createHint(translate("Each move opens {area}.", { area: formatArea(strips[0].area_ha) })),
    );
  }

  async function addStrips(formData) {
    const createEntry = (strip) => ({
      fence: strip,
      source: { geometry: strip.geometry, paddock_name: strip.name },
    });
    onMoves(scheduleMoves(formData, (await fetchStrips(formData)).map(createEntry)));
  }

  const form = createForm(
    {
      submitLabel: translate("Review plan"),
      secondaryButton: createButton(translate("Go back"), onBack),
      onSubmit: addStrips,
    },
    createField(
      translate("Paddock"),
      createSelect({ name: "paddock" }, [...paddocks.map(describePaddock).entries()]),
    ),
    createFieldRow(
      createField(translate("Graze towards"), createSelect({ name: "bearing" }, DIRECTIONS)),
      createInputField(translate("Strips"), { type: "number", name: "count", value: 5, min: 2, max: 60 }),
    ),
    summary,
    createScheduleFields(startTime),
    createChoice(
      { type: "checkbox", name: "back", checked: true },
      translate("Close each strip behind the herd"),
    ),
  );
  form.addEventListener("change", previewStrips);
  previewStrips();
  return form;
}
