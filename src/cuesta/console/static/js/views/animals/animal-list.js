import { createCaption, createHint, createList, createRow, createRowValue } from "../../components.js";
import { createElement } from "../../dom.js";
import { formatAge, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";
import { describeCollar, describeContainment, getAnimalName } from "../../status.js";
import { createSymbol, getAnimalSymbol } from "../../symbols.js";

const MAX_ROW_COUNT = 100;

/** List collars, those that need attention first. With `selection`, which is { has, toggle }, rows are checkboxes. */
export function createAnimalList({ store, buildLink }, collars, selection) {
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
  const count = collars.length - MAX_ROW_COUNT;
  return [
    createList(sorted.slice(0, MAX_ROW_COUNT).map(createAnimalRow)),
    count > 0 && createHint(translate("{count} more. Search under Animals to find them.", { count })),
  ];
}
