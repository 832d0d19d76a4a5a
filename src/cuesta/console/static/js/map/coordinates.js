// Conversion between GeoJSON and Leaflet coordinates.

/** Keeps longitudes continuous around the first one that it sees, so a ranch can span the antimeridian. */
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

/** Return the collar's last position as a GeoJSON Point, or null. */
export function locateCollar({ position }) {
  return position && createPoint([position.longitude, position.latitude]);
}
