// Handles that a pointer can drag across a Leaflet map.
//
// A press takes the nearest handle. With draggable markers it would take the topmost, which is often a
// neighbour when finger-sized targets overlap.

export const HIT_RADIUS_PX = 22;
const DRAG_THRESHOLD_PX = 5;

export class DragHandles {
  #leaflet;
  #listener;
  #layer;
  #handles = [];
  #press = null;
  #isClickSuppressed = false;

  /**
   * `listener` is { onDragStart(handle), onDrag(latLng), onTap(latLng, handle) }. The last has no `handle`
   * for a tap elsewhere on the map. `signal` removes the handles.
   */
  constructor(leaflet, listener, signal) {
    this.#leaflet = leaflet;
    this.#listener = listener;
    this.#layer = L.layerGroup().addTo(leaflet);
    const options = { capture: true, signal };
    leaflet.getContainer().addEventListener("pointerdown", (event) => this.#handlePress(event), options);
    addEventListener("pointermove", (event) => this.#handleMove(event), options);
    for (const type of ["pointerup", "pointercancel"])
      addEventListener(type, () => this.#endPress(), options);
    const mapHandlers = { click: (event) => this.#handleClick(event) };
    // Leaflet takes any two quick taps for a double click, even at different corners.
    leaflet.on(mapHandlers).doubleClickZoom.disable();
    signal.addEventListener("abort", () => {
      this.#endPress();
      this.#layer.remove();
      leaflet.off(mapHandlers).doubleClickZoom.enable();
    });
  }

  /** A handle is { latLng, className }, with any other fields that the listener needs. */
  setHandles(handles) {
    this.#handles = handles;
    this.#layer.clearLayers();
    for (const { latLng, className } of handles) {
      const icon = L.divIcon({ className, iconSize: null });
      this.#layer.addLayer(L.marker(latLng, { icon, interactive: false, keyboard: false }));
    }
  }

  #findHandle(point) {
    const getDistance = ({ latLng }) => this.#leaflet.latLngToContainerPoint(latLng).distanceTo(point);
    const hits = this.#handles.filter((handle) => getDistance(handle) <= HIT_RADIUS_PX);
    return hits.sort((left, right) => getDistance(left) - getDistance(right))[0];
  }

  #handlePress(event) {
    this.#endPress(); // A second finger starts a pinch.
    this.#isClickSuppressed = false;
    if (!event.isPrimary || event.target.closest(".leaflet-control")) return;
    const start = this.#leaflet.mouseEventToContainerPoint(event);
    const handle = this.#findHandle(start);
    if (!handle) return;
    this.#press = { handle, start, isDragging: false };
    this.#leaflet.dragging.disable();
  }

  #handleMove(event) {
    const press = this.#press;
    if (!press) return;
    const offset = this.#leaflet.mouseEventToContainerPoint(event).subtract(press.start);
    if (!press.isDragging) {
      if (offset.distanceTo([0, 0]) < DRAG_THRESHOLD_PX) return;
      press.isDragging = this.#isClickSuppressed = true;
      this.#listener.onDragStart(press.handle);
    }
    const point = this.#leaflet.latLngToContainerPoint(press.handle.latLng).add(offset);
    this.#listener.onDrag(this.#leaflet.containerPointToLatLng(point));
  }

  #endPress() {
    if (this.#press) this.#leaflet.dragging.enable();
    this.#press = null;
  }

  #handleClick({ latlng, containerPoint }) {
    if (!this.#isClickSuppressed) this.#listener.onTap(latlng, this.#findHandle(containerPoint));
  }
}
