import { compareText } from "./format.js";
import { getAnimalName } from "./status.js";

/** A ranch's collars as of `cursor`. The pages of the change feed and the messages of a stream advance it. */
export class CollarCopy {
  cursor = null;
  #collars = new Map();
  #list = [];
  #isSorted = true;

  applyChanges({ is_reset: isReset, items = [], telemetry = [], removed = [], cursor }) {
    if (isReset) this.#collars.clear();
    for (const devEui of removed) this.#collars.delete(devEui);
    for (const collar of items) {
      this.#isSorted &&= this.#collars.get(collar.dev_eui)?.animal_id === collar.animal_id;
      this.#collars.set(collar.dev_eui, collar);
    }
    for (const fields of telemetry) {
      const collar = this.#collars.get(fields.dev_eui);
      if (collar) this.#collars.set(fields.dev_eui, { ...collar, ...fields });
    }
    if (isReset || removed.length || items.length || telemetry.length) this.#list = null;
    this.cursor = cursor ?? this.cursor;
  }

  /** Return the collars in the order of their animals' names. The same array means that none has changed. */
  listCollars() {
    this.#list ??= [...this.#collars.values()];
    if (!this.#isSorted) {
      this.#list.sort((left, right) => compareText(getAnimalName(left), getAnimalName(right)));
      this.#collars = new Map(this.#list.map((collar) => [collar.dev_eui, collar]));
      this.#isSorted = true;
    }
    return this.#list;
  }
}
