// The kinds of map features. Each has whole phrases, because their words depend on the noun in Spanish.

import { translate } from "./i18n.js";

export const FEATURE_KINDS = {
  paddock: {
    collection: "paddocks",
    heading: translate("Saved paddocks"),
    addLabel: translate("Add paddock"),
    saveLabel: translate("Save paddock"),
    emptyText: translate("Draw a paddock, or import your farm map."),
  },
  hazard: {
    collection: "hazards",
    heading: translate("Hazards"),
    addLabel: translate("Add hazard"),
    saveLabel: translate("Save hazard"),
    emptyText: translate("Mark roads and other hazards to be warned when a fence overlaps one."),
  },
  water_point: {
    collection: "water-points",
    heading: translate("Water points"),
    addLabel: translate("Add water point"),
    saveLabel: translate("Save water point"),
    emptyText: translate("Mark water points to be warned when a fence contains none."),
  },
  boundary: {
    collection: "boundaries",
    heading: translate("Ranch boundary"),
    addLabel: translate("Add boundary"),
    saveLabel: translate("Save boundary"),
    emptyText: translate("Draw or import each parcel of the ranch to be warned when a fence leaves them."),
  },
};
