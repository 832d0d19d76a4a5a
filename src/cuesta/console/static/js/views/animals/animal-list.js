import { createButton, createCaption, createHint, createList, createRow, createRowValue } from "../../components.js";
import { createElement } from "../../dom.js";
import { formatAge, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { describeCollar, describeContainment, getAnimalName } from "../../status.js";
import { createSymbol, getAnimalSymbol } from "../../symbols.js";

export const PAGE_ROW_COUNT = 100;

/**
 * List `rowCount` collars, those that need attention first. With `selection`, which is { has, toggle }, rows are
 * checkboxes. With `showMore`, a button follows if there are further collars.
 */
export function createAnimalList({ store, buildLink }, collars, { selection, rowCount = PAGE_ROW_COUNT, showMore } = {}) {
  function createAnimalRow(collar) {
    const leading = createSymbol(getAnimalSymbol(collar));
    const title = getAnimalName(collar);
    const details = [
      describeCollar(collar),
      joinDetails(collar.herd_id, collar.is_penned && translate("In a pen"), describeContainment(collar)),
    ];
    if (selection) {
      const attributes = {
        type: "checkbox",
        checked: selection.has(collar),
        onchange: () => selection.toggle(collar),
      };
      return createElement(
        "label.row.choice",
        {},
        createElement("input", attributes),
        createCaption(title, details),
        leading,
      );
    }
    const trailing =
      collar.last_contact_at && createRowValue(formatAge(collar.last_contact_at, store.state.time));
    return createRow({ href: buildLink("animal", collar.dev_eui), leading, title, details, trailing });
  }

  const sorted = collars.toSorted((left, right) => right.needs_attention - left.needs_attention);
  const count = collars.length - rowCount;
  return [
    createList(sorted.slice(0, rowCount).map(createAnimalRow)),
    count > 0 &&
      (showMore
        ? createButton(translate("Show more"), showMore)
        : createHint(translate("{count} more. Search under Animals to find them.", { count }))),
  ];
}
