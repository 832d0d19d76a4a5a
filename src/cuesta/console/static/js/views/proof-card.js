// Downloads the proof of a herd or an animal for a period.

import { createButton, createButtonRow } from "../components.js";
import { downloadFile } from "../dialogs.js";
import { createElement } from "../dom.js";
import { convertToLocalTime } from "../format.js";
import { createChoice, createField } from "../forms.js";
import { LANGUAGE, translate } from "../i18n.js";

/** `subject` has the query parameter that selects the herd or the animal called `name`. */
export function createProofCard({ api, store }, name, subject) {
  const { ranch } = store.state;
  const today = convertToLocalTime(ranch.time, ranch).slice(0, 10);
  const startInput = createElement("input", {
    type: "datetime-local",
    value: `${today}T00:00`,
    required: true,
  });
  const endInput = createElement("input", { type: "datetime-local" });
  const stimuliChoice = createChoice({ type: "checkbox" }, translate("Include cues and pulses"));

  function downloadProof(path, suffix, options = {}) {
    if (!startInput.reportValidity()) return;
    const [start, end] = [startInput.value, endInput.value || null];
    const stimuli = stimuliChoice.querySelector("input").checked || null;
    const query = { ...subject, ...options, stimuli, ...(start === end ? { at: start } : { start, end }) };
    downloadFile(api, [path], `proof-${name}-${start.slice(0, 10)}.${suffix}`, query);
  }

  return createElement(
    "details.card",
    {},
    createElement("summary", {}, translate("Download a proof")),
    createElement(
      "div.stack",
      {},
      createField(translate("From"), startInput),
      createField(translate("Until (empty for now)"), endInput),
      stimuliChoice,
      createButtonRow(
        createButton(translate("Printable proof"), () =>
          downloadProof("proof.html", "html", { language: LANGUAGE }),
        ),
        createButton(translate("Signed proof"), () => downloadProof("proof", "json")),
      ),
    ),
  );
}
