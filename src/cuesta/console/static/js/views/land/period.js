// The first and the last day of a view of the past, and the data that the view loads for them.

import { createElement } from "../../dom.js";
import { addDays, convertToLocalTime } from "../../format.js";
import { createField } from "../../forms.js";
import { translate } from "../../i18n.js";
import { getViewState, saveViewState } from "../../router.js";

const RELOAD_INTERVAL_MS = 60_000;

export class Period {
  element;
  #inputs;
  #context;
  #pollers = [];

  /** By default, the period has `dayCount` days and ends today. */
  constructor(context, dayCount) {
    const { ranch } = context.store.state;
    const now = convertToLocalTime(ranch.time, ranch);
    const days = getViewState().days ?? [addDays(now, 1 - dayCount), now].map((time) => time.slice(0, 10));
    const onchange = (event) => this.#handleChange(event.target);
    this.#context = context;
    this.#inputs = days.map((value) => createElement("input", { type: "date", value, min: "2000-01-01", onchange }));
    const fields = [translate("First day"), translate("Last day")].map((label, index) =>
      createField(label, this.#inputs[index]),
    );
    this.element = createElement("div.field-row.even", {}, fields);
  }

  get query() {
    const [from, to] = this.#inputs.map((input) => input.value || null);
    return { from, to };
  }

  startPoller(path, query = {}) {
    const load = () => this.#context.api.get(path, { ...query, ...this.query });
    this.#pollers.push(this.#context.startPoller(load, RELOAD_INTERVAL_MS));
    return this.#pollers.at(-1);
  }

  /** The other day follows, so that the period is never reversed. The former period's data must not stay. */
  #handleChange(changedInput) {
    if (!changedInput.validity.valid) return;
    const { from, to } = this.query;
    if (from && to && from > to) for (const input of this.#inputs) input.value = changedInput.value;
    saveViewState({ days: this.#inputs.map((input) => input.value) });
    for (const poller of this.#pollers) poller.reset();
  }
}
