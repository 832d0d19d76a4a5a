// A bar for each day: the cues of an average counted animal, and the part of them that a pulse followed.

import { createElement, createSvgElement } from "../../dom.js";
import { formatDay, formatNumber } from "../../format.js";
import { translate } from "../../i18n.js";

const HEIGHT = 100;
const MIN_SLOT_COUNT = 7;
const BAR_WIDTH = 0.8;
const MIN_BAR_HEIGHT = 1; // A day without stimuli must differ from one that is not shown.

/** `days` are the items of a stimulus record. The list of days has the same figures as text. */
export function createStimulusChart(days) {
  const getMean = (day, name) => day[name] / day.counted_animal_count;
  const counted = days.filter((day) => day.cue_count !== null);
  const maximum = Math.ceil(
    Math.max(1, ...counted.flatMap((day) => [getMean(day, "cue_count"), getMean(day, "pulse_count")])),
  );
  const slotCount = Math.max(days.length, MIN_SLOT_COUNT);
  const bars = days.map((day, index) => {
    const x = slotCount - days.length + index + (1 - BAR_WIDTH) / 2;
    const createBar = (className, height) =>
      createSvgElement("rect", { class: className, x, y: HEIGHT - height, width: BAR_WIDTH, height });
    if (day.cue_count === null) return createBar("unknown", HEIGHT);
    const scale = (name) => (HEIGHT * getMean(day, name)) / maximum;
    return [createBar("cues", Math.max(scale("cue_count"), MIN_BAR_HEIGHT)), createBar("pulses", scale("pulse_count"))];
  });
  const title = translate("Cues and pulses per animal and day");
  const attributes = { viewBox: `0 0 ${slotCount} ${HEIGHT}`, preserveAspectRatio: "none", role: "img" };
  const createKey = (className, label) => createElement(`span.chart-key.${className}`, {}, label);
  return createElement(
    "figure.card.chart",
    {},
    createElement("figcaption", {}, title),
    createElement(
      "div.chart-plot",
      {},
      createElement("div.chart-scale", {}, createElement("span", {}, formatNumber(maximum)), createElement("span", {}, "0")),
      createSvgElement("svg", { ...attributes, "aria-label": title }, bars),
      createElement(
        "div.chart-days",
        {},
        createElement("span", {}, days.length >= MIN_SLOT_COUNT && formatDay(days[0].date)),
        createElement("span", {}, formatDay(days.at(-1).date)),
      ),
    ),
    createElement(
      "div.chart-legend",
      {},
      createKey("cues", translate("Cues")),
      createKey("pulses", translate("Pulses")),
      counted.length < days.length && createKey("unknown", translate("No counts")),
    ),
  );
}
