import { confirmAction } from "../../dialogs.js";
import { createField, createIdField, createNameField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";

const ID_PATTERN = /^[A-Za-z0-9][\w.-]*$/;

export function promptForRanch({ api, store, buildLink }) {
  const title = translate("Add a ranch");
  const idField = createIdField(translate("Identifier"));
  const idInput = idField.querySelector("input");
  let suggestedId = "";

  function suggestId({ target }) {
    if (idInput.value !== suggestedId) return;
    const words = target.value.normalize("NFD").replace(/\p{Mark}/gu, "").toLowerCase().match(/[a-z0-9]+/g);
    idInput.value = suggestedId = (words ?? []).join("-").slice(0, idInput.maxLength);
  }

  async function createRanch(formData, saveOnce) {
    const id = formData.get("id").trim();
    if (!ID_PATTERN.test(id)) {
      throw new Error(translate("An identifier has only unaccented letters, digits, dots and hyphens."));
    }
    const body = { name: formData.get("name").trim(), time_zone: formData.get("zone") };
    const request = { method: "PUT", path: ["ranches", id], body, query: { create_only: true } };
    await saveOnce(api, request, title);
    location.assign(buildLink("ranches", id, "people"));
  }

  const defaultZone = store.state.ranches[0]?.time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
  const zones = [...new Set([defaultZone, ...Intl.supportedValuesOf("timeZone")])];
  const zoneOptions = zones.map((zone) => [zone, zone.replaceAll("_", " ")]);
  confirmAction(
    {
      title,
      explanation: translate("The network server uses the identifier, so it cannot be changed later."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: createRanch,
    },
    createNameField(translate("Name"), { oninput: suggestId }),
    idField,
    createField(translate("Time zone"), createSelect({ name: "zone" }, zoneOptions)),
  );
}
