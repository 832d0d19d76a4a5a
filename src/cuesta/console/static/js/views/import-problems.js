// Text for the codes that refuse a file or make an entry unusable. Each is (parameters, problem) => text.

import { joinDetails } from "../format.js";
import { translate } from "../i18n.js";

// The texts are selected by the `reason` parameter of a malformed or unsupported file.
const FILE_DEFECTS = {
  extra_values: () => translate("There are more values than columns. Put text in quotation marks."),
  quotation_marks: () => translate("A quotation mark is missing or misplaced."),
  missing_name: () => translate("The paddock's name is missing."),
  password: () => translate("The archive has a password. Save it without one."),
  compression: () => translate("This compression is not supported. Save it as an ordinary ZIP file."),
  nested_archives: () => translate("The archive has further archives in it. Unpack it first."),
  mismatched_parts: () => translate("The shapefile's parts do not belong together. Export it again."),
  open_geopackage: () => translate("The GeoPackage was copied while open. Close it first, or export a copy."),
  no_table: () => translate("The archive has no table in it."),
  not_geojson: () => translate("The file is JSON, but not GeoJSON."),
  duplicate_member: (parameters) => translate("The archive has two files named {name}.", parameters),
};

const describeUnreadablePositions = () => translate("Its positions cannot be read.");

export const IMPORT_PROBLEMS = {
  empty_file: () => translate("The file is empty."),
  too_large: () => translate("The file is too large or too detailed. Divide it."),
  unknown_format: (parameters) =>
    FILE_DEFECTS[parameters.reason]?.() ?? translate("This format is not supported: {name}", parameters),
  malformed_file: (parameters) =>
    joinDetails(
      parameters.line_number && translate("Line {line_number}", parameters),
      FILE_DEFECTS[parameters.reason]?.(parameters) ?? translate("The file is damaged. Export it again."),
    ),
  wrong_encoding: () => translate("Save the file as UTF-8. In a spreadsheet, choose “CSV UTF-8”."),
  missing_column: () => translate("A required column was not recognised."),
  duplicate_column: (parameters) => translate("Two columns are named {name}.", parameters),

  no_paddocks: () => translate("The file has no shapes in a supported format."),
  no_area: () => translate("The file has no shape that encloses land."),
  incomplete_shapefile: (parameters) => translate("The shapefile lacks its {suffix} file.", parameters),
  unknown_kind: (parameters) => translate("“{value}” is not a known kind.", parameters),
  unknown_crs: () => translate("The coordinate system is unknown. Export the map as WGS 84."),
  out_of_range: () => translate("Its positions are not longitudes and latitudes. Export the map as WGS 84."),
  malformed_geometry: describeUnreadablePositions,
  not_finite: describeUnreadablePositions,
  unclosed_ring: describeUnreadablePositions,
  wrong_geometry_type: describeUnreadablePositions,
  several_polygons: () => translate("It has several separate parts."),
  encloses_pole: () => translate("It is far larger than a paddock."),
  self_intersection: () => translate("The line crosses itself."),
  misplaced_hole: () => translate("Its exclusion zones leave no land."),
  zero_area: () => translate("It encloses no land."),
  cannot_simplify: () => translate("It is too narrow for a fence."),
  too_wide: () => translate("It is far larger than a paddock."),
  too_many_corners: () => translate("It has too many corners."),
  zone_outside_paddocks: () => translate("It overlaps no paddock of this file."),

  invalid_dev_eui: (parameters) =>
    translate("“{value}” is not a DevEUI. In a spreadsheet, format the column as text.", parameters),
  invalid_ear_tag: (parameters) =>
    translate("A spreadsheet rounded the ear tag to {value}. Format the column as text.", parameters),
  rounded_dev_eui: (parameters) =>
    translate(
      "A spreadsheet seems to have rounded the DevEUI {value}. If it is right, write it with hyphens.",
      parameters,
    ),
  similar_ear_tag: (parameters) =>
    translate("Another animal has the same number, written {value}. Format the column as text.", parameters),
  formula_error: (parameters) => translate("A formula failed: the cell shows {value}.", parameters),
  invalid_key: () => translate("The key does not have 32 hexadecimal digits."),
  placeholder_key: () => translate("That key is a placeholder, which anyone can guess. Leave it empty."),
  key_change_forbidden: (parameters) =>
    translate("Only an owner can change the key of collar {dev_eui}.", parameters),
  key_taken: (parameters) => translate("Collar {dev_eui} already has this key.", parameters),
  duplicate_key: (parameters) => translate("The same key is on line {line_number}.", parameters),
  invalid_request: () => translate("A name is too long, or has a character such as / that is not allowed."),
  plans_differ: (parameters) =>
    translate("The animals of the new herd {herd_id} have different plans. Choose one.", parameters),
  missing_herd: () => translate("It has no herd."),
  missing_ranch: () => translate("It has no ranch."),
  unknown_ranch: (parameters) => translate("{name} is not a ranch that you can change.", parameters),
  other_ranch: () => translate("The collar belongs to another ranch."),
  duplicate_collar: (parameters) => translate("The same collar is on line {line_number}.", parameters),
  duplicate_ear_tag: (parameters) => translate("The same ear tag is on line {line_number}.", parameters),
  ear_tag_taken: (parameters) =>
    translate("Collar {dev_eui} has this ear tag. Replace that collar instead.", parameters),
  unknown_ear_tag: () => translate("It has no DevEUI, and its ear tag identifies no collar."),
};
