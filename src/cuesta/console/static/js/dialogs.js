// Modal dialogs.

import { createButton, createErrorNotice, createParagraph, createStack } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { createForm, delaySubmission } from "./forms.js";
import { translate } from "./i18n.js";
import { outbox } from "./outbox.js";

/** Show the result of `createContent(closeDialog)`. The promise resolves when the dialog closes. */
export function showDialog(title, createContent) {
  const dialog = createElement("dialog", { "aria-label": title });
  const content = createContent(() => dialog.close());
  setChildren(dialog, createStack(createElement("h2", {}, title), outbox.createRegion(), content));
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  delaySubmission(dialog);
  dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve));
}

export function closeDialogs() {
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
}

/** `onConfirm` has the parameters of a form's `onSubmit`. The dialog closes when it succeeds. */
export function confirmAction({ title, explanation, cancelLabel, onConfirm, ...formOptions }, ...fields) {
  showDialog(title, (closeDialog) => {
    async function onSubmit(formData, saveOnce) {
      await onConfirm(formData, saveOnce);
      closeDialog();
    }
    const secondaryButton = createButton(cancelLabel ?? translate("Go back"), closeDialog);
    return createForm(
      { variant: "danger", ...formOptions, secondaryButton, onSubmit },
      explanation && createParagraph(explanation),
      fields,
    );
  });
}

export function showErrorDialog(title, error) {
  showDialog(title, (closeDialog) => [
    createErrorNotice(error),
    createButton(translate("Close"), closeDialog),
  ]);
}

export function downloadFile(api, path, filename, query) {
  api
    .downloadFile(path, filename, query)
    .catch((error) => showErrorDialog(translate("The download failed"), error));
}

export function createDownloadButton(label, api, path, filename) {
  return createButton(label, () => downloadFile(api, path, filename));
}
