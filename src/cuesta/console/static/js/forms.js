// Form controls, and forms that show why an action failed.

import { createRandomId } from "./api.js";
import { createButtonRow, createErrorNotice } from "./components.js";
import { createElement, setChildren } from "./dom.js";
import { chooseLanguage, LANGUAGE, LANGUAGE_NAMES, translate } from "./i18n.js";
import { outbox } from "./outbox.js";
import { getViewState, saveViewState } from "./router.js";

// A confirmation often appears under the finger that requested it, so it ignores a second tap for this long.
const CONFIRMATION_DELAY_MS = 800;
const MAX_NAME_LENGTH = 200;
const MAX_ID_LENGTH = 64;

export function createField(label, control) {
  return createElement("label.field", {}, createElement("span", {}, label), control);
}

export function createInputField(label, attributes) {
  return createField(label, createElement("input", { required: true, ...attributes }));
}

export function createNameField(label, attributes) {
  const defaults = { type: "text", name: "name", maxlength: MAX_NAME_LENGTH, autocomplete: "off" };
  return createInputField(label, { ...defaults, ...attributes });
}

export function createIdField(label, value) {
  return createNameField(label, { name: "id", maxlength: MAX_ID_LENGTH, value });
}

/** Its text returns when the user goes back to the same entry of the browser's history. */
export function createSearchInput(label, onInput) {
  function oninput() {
    saveViewState({ search: input.value });
    onInput();
  }
  const input = createElement("input", { type: "search", placeholder: label, "aria-label": label, oninput });
  input.value = getViewState().search ?? "";
  return input;
}

export function createLanguageField() {
  const onchange = (event) => chooseLanguage(event.target.value);
  return createField(translate("Language"), createSelect({ onchange }, Object.entries(LANGUAGE_NAMES), LANGUAGE));
}

/** Show `field` only while `isShown(value)` holds for `control`. Initially `value` is undefined. */
export function showFieldIf(field, control, isShown) {
  function updateField(value) {
    field.hidden = !isShown(value);
    // A disabled input is neither validated nor submitted.
    for (const input of field.querySelectorAll("input, select")) input.disabled = field.hidden;
  }
  control.addEventListener("change", (event) => updateField(event.target.value));
  updateField();
}

/** `options` is an array of [value, label]. */
export function createSelect(attributes, options, selectedValue) {
  const createOption = ([value, label]) =>
    createElement("option", { value, selected: value === selectedValue }, label);
  return createElement("select", attributes, options.map(createOption));
}

export function createFieldRow(...fields) {
  return createElement("div.field-row", {}, fields);
}

export function createChoice(attributes, label, hint) {
  const caption = createElement("span.caption", {}, label, hint && createElement("span.detail", {}, hint));
  return createElement("label.choice", {}, createElement("input", attributes), caption);
}

/** Create a checkbox without which its form cannot be sent. */
export function createConsent(label) {
  const onchange = (event) => updateSubmitButton(event.target.form);
  return createChoice({ type: "checkbox", name: "consent", required: true, onchange }, label);
}

export function updateSubmitButton(form) {
  form.querySelector("[type=submit]").disabled = !form.noValidate && form.elements.consent?.checked === false;
}

export function createChoiceGroup(legend, choices) {
  return createElement(
    "fieldset",
    {},
    createElement("legend", {}, legend),
    createElement("div.choices", {}, choices),
  );
}

/** `options` maps each value to [label, hint]. */
export function createRadioGroup(legend, name, options, checkedValue) {
  const choices = Object.entries(options).map(([value, texts]) =>
    createChoice({ type: "radio", name, value, required: true, checked: value === checkedValue }, ...texts),
  );
  return createChoiceGroup(legend, choices);
}

/**
 * A form that calls `onSubmit(formData, saveOnce)`, blocks input meanwhile, and shows the error if it throws.
 *
 * `saveOnce(api, request, label)` writes through the outbox. Repeating the latest request, if it got no
 * answer, reuses its idempotency key, unless it has `needsNewKey`.
 */
export function createForm({ submitLabel, variant = "primary", secondaryButton, onSubmit }, ...fields) {
  const errorRegion = createElement("div", { role: "alert" });
  const submitButton = createElement(`button.button.${variant}`, { type: "submit" }, submitLabel);
  const footer = createElement(
    "div.form-footer",
    {},
    errorRegion,
    createButtonRow(secondaryButton, submitButton),
  );
  const fieldset = createElement("fieldset.stack", {}, fields, footer);
  const form = createElement("form", { onsubmit: handleSubmit }, fieldset);
  let unanswered = null;

  async function saveOnce(api, request, label) {
    const serialized = JSON.stringify(request);
    const mayHaveArrived = unanswered?.serialized === serialized;
    const idempotencyKey = mayHaveArrived && !request.needsNewKey ? unanswered.idempotencyKey : createRandomId();
    unanswered = null;
    return outbox.saveOnce(api, { ...request, idempotencyKey, mayHaveArrived }, label, form).catch((error) => {
      if (error.code === "outcome_unknown") unanswered = { serialized, idempotencyKey };
      throw error;
    });
  }

  async function handleSubmit(event) {
    event.preventDefault();
    const formData = new FormData(form);
    setChildren(errorRegion);
    fieldset.disabled = true;
    try {
      await onSubmit(formData, saveOnce);
    } catch (error) {
      setChildren(errorRegion, createErrorNotice(error));
    }
    fieldset.disabled = false;
    if (errorRegion.hasChildNodes()) submitButton.focus();
  }

  return form;
}

export function delaySubmission(container) {
  const button = container.querySelector("[type=submit]");
  if (!button) return;
  button.disabled = true;
  setTimeout(() => updateSubmitButton(button.form), CONFIRMATION_DELAY_MS);
}

/** Replace one step of a form with the next, scrolled to its start so that no warning is missed. */
export function showStep(container, form) {
  setChildren(container, form);
  delaySubmission(form);
  form.tabIndex = -1;
  form.focus();
  container.closest(".panel, dialog")?.scrollTo(0, 0);
}
