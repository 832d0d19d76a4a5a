// For how long the ranch keeps its animals' positions.

import { createHint, createPlaceholder, createStack, createViewHeader } from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { setChildren } from "../../dom.js";
import { createForm, createInputField } from "../../forms.js";
import { translate } from "../../i18n.js";

const MAX_RETENTION_DAYS = 730;
const RELOAD_INTERVAL_MS = 60_000;
const TITLE = translate("Keeping tracks");

export function createRetentionView({ api, buildLink, navigate, startPoller }) {
  const poller = startPoller(() => api.get(["track-settings"]), RELOAD_INTERVAL_MS);
  const content = createStack();
  let form = null;

  async function saveRetention(count, saveOnce) {
    await saveOnce(api, { method: "PUT", path: ["track-settings"], body: { retention_days: count } }, TITLE);
    navigate("more");
  }

  function onSubmit(formData, saveOnce) {
    const count = Number(formData.get("days"));
    if (count >= poller.data.retention_days) return saveRetention(count, saveOnce);
    return confirmAction({
      title: TITLE,
      explanation: translate(
        "All positions older than {count} day are deleted. This cannot be undone.|All positions older than {count} days are deleted. This cannot be undone.",
        { count },
      ),
      submitLabel: translate("Delete"),
      onConfirm: (_, saveConfirmed) => saveRetention(count, saveConfirmed),
    });
  }

  function update() {
    if (form) return;
    if (!poller.data) return setChildren(content, createPlaceholder(poller));
    const attributes = { type: "number", name: "days", min: 1, max: MAX_RETENTION_DAYS };
    form = createForm(
      { submitLabel: translate("Save"), onSubmit },
      createInputField(translate("Days for which positions are kept"), {
        ...attributes,
        value: poller.data.retention_days,
      }),
      createHint(translate("The map of grazing uses these positions. The grazing records never expire.")),
    );
    setChildren(content, form);
  }

  return { element: createStack(createViewHeader(TITLE, buildLink("more")), content), update };
}
