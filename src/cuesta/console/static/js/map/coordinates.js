// Conversion between GeoJSON and Leaflet coordinates, and parsing of typed ones.

import { translate } from "../i18n.js";

const NUMBER = String.raw`\d+(?:[.,]\d+)?`;
const ANGLE = String.raw`(-?)(${NUMBER})(?:\s*[°º](?:\s*(${NUMBER})\s*['′’](?:\s*(${NUMBER})\s*["″”])?)?)?\s*`;
// "O" is west in Spanish.
const COORDINATES_PATTERN = new RegExp(`^${ANGLE}([NS]?)[\\s,;]+${ANGLE}([EWO]?)$`);

/** This class keeps longitudes continuous around the first one that it sees, so a ranch can span the antimeridian. */
export class CoordinateFrame {
  #referenceLongitude = null;

  /** Convert a GeoJSON position, or arrays of them at any depth. */
  toLatLngs(coordinates) {
    if (Array.isArray(coordinates[0])) return coordinates.map((item) => this.toLatLngs(item));
    const [longitude, latitude] = coordinates;
    this.#referenceLongitude ??= longitude;
    return L.latLng(latitude, longitude - 360 * Math.round((longitude - this.#referenceLongitude) / 360));
  }
}

export function toPosition(latLng) {
  const { lng, lat } = latLng.wrap();
  return [lng, lat];
}

export function createPoint(coordinates) {
  return { type: "Point", coordinates };
}

/** Convert { longitude, latitude } or null to a GeoJSON Point or null. */
export function convertToPoint(position) {
  return position && createPoint([position.longitude, position.latitude]);
}

export function locateCollar(collar) {
  return convertToPoint(collar.position);
}

/** Return the GeoJSON Point for a latitude and a longitude, in decimal degrees or with minutes and seconds. */
export function parseCoordinates(text) {
  // "40,2" is one number with a decimal comma.
  const groups = /^\s*-?\d+,\d+\s*$/.test(text) ? null : text.trim().toUpperCase().match(COORDINATES_PATTERN);
  const [latitude, longitude] = groups ? [groups.slice(1, 6), groups.slice(6)].map(parseAngle) : [NaN, NaN];
  if (Math.abs(latitude) <= 90 && Math.abs(longitude) <= 180) return createPoint([longitude, latitude]);
  throw new Error(translate("Write the latitude and then the longitude, such as 40.2, -4.5."));
}

function parseAngle([sign, degrees, minutes = "0", seconds = "0", hemisphere]) {
  const parts = [degrees, minutes, seconds].map(
    (part, index) => Number(part.replace(",", ".")) / 60 ** index,
  );
  return (sign || /[SWO]/.test(hemisphere) ? -1 : 1) * (parts[0] + parts[1] + parts[2]);
}
