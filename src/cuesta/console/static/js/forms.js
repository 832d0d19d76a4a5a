// Form controls, and forms and dialogs that show why an action failed.

import { createButton, createButtonRow, createErrorNotice, createHint, createStack } from "./components.js";
import { createElement, setChildren } from "./dom.js";

export function createField(label, control) {
  return createElement("label.field", {}, createElement("span", {}, label), control);
}

export function createChoice(attributes, label, hint) {
  const caption = createElement("span.caption", {}, label, hint && createElement("span.detail", {}, hint));
  return createElement("label.choice", {}, createElement("input", attributes), caption);
}

/** `options` maps each value to [label, hint]. */
export function createRadioGroup(legend, name, options, checkedValue) {
  const choices = Object.entries(options).map(([value, texts]) =>
    createChoice({ type: "radio", name, value, required: true, checked: value === checkedValue }, ...texts),
  );
  return createElement(
    "fieldset",
    {},
    createElement("legend", {}, legend),
    createElement("div.choices", {}, choices),
  );
}

/** A form that calls `onSubmit(formData)`, blocks input meanwhile, and shows the error if it throws. */
export function createForm({ submitLabel, variant = "primary", secondaryButton, onSubmit }, ...fields) {
  const errorRegion = createElement("div", { role: "alert" });
  const submitButton = createElement(`button.button.${variant}`, {}, submitLabel);
  const buttons = createButtonRow(secondaryButton, submitButton);
  const fieldset = createElement("fieldset.stack", {}, fields, errorRegion, buttons);

  async function handleSubmit(event) {
    event.preventDefault();
    const formData = new FormData(event.target);
    setChildren(errorRegion);
    fieldset.disabled = true;
    try {
      await onSubmit(formData);
    } catch (error) {
      setChildren(errorRegion, createErrorNotice(error));
    }
    fieldset.disabled = false;
    if (errorRegion.hasChildNodes()) submitButton.focus();
  }

  return createElement("form", { onsubmit: handleSubmit }, fieldset);
}

/** Replace one step of a form with the next, scrolled to its start so that no warning is missed. */
export function showStep(container, form) {
  setChildren(container, form);
  form.tabIndex = -1;
  form.focus();
  container.closest(".panel").scrollTop = 0;
}

function showDialog(title, createContent) {
  const dialog = createElement("dialog", { "aria-label": title });
  setChildren(
    dialog,
    createStack(
      createElement("h2", {}, title),
      createContent(() => dialog.close()),
    ),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  dialog.showModal();
}

export function confirmAction({ title, explanation, submitLabel, onConfirm }, ...fields) {
  showDialog(title, (closeDialog) => {
    const onSubmit = (formData) => onConfirm(formData).then(closeDialog);
    const secondaryButton = createButton("Go back", closeDialog);
    return createForm(
      { submitLabel, variant: "danger", secondaryButton, onSubmit },
      createHint(explanation),
      fields,
    );
  });
}

export function createDownloadButton(label, api, path, filename, query) {
  const showError = (error) =>
    showDialog("The download failed", (closeDialog) => [
      createErrorNotice(error),
      createButton("Close", closeDialog),
    ]);
  return createButton(label, () => api.downloadFile(path, filename, query).catch(showError));
}
