// Selects a fence: a saved paddock, the current fence with changes, or a new drawing.

import { createField, createSelect } from "../forms.js";
import { translate } from "../i18n.js";
import { MAX_FENCE_CORNER_COUNT, ShapeEditor } from "../map/shape-editor.js";
import { describePaddock } from "../status.js";

/** `markedShapes` stay on the map beside any selection. */
export function createDestinationField({ store, map, signal }, herd, markedShapes = []) {
  const editor = new ShapeEditor(map, MAX_FENCE_CORNER_COUNT, signal);
  const currentGeometry = herd.current_edit?.geometry;
  const choices = [
    { label: translate("Draw a new fence") },
    ...(currentGeometry ? [{ label: translate("Adjust the current fence"), geometry: currentGeometry }] : []),
    ...store.listFeatures("paddock").map((paddock) => ({ label: describePaddock(paddock), paddock })),
  ];
  const select = createSelect(
    { onchange: handleSelection },
    choices.map(({ label }, index) => [index, label]),
  );
  const getChoice = () => choices[select.selectedIndex];
  let editedChoice = null;

  function handleSelection() {
    const choice = getChoice();
    map.fitHerd(herd, choice.paddock?.geometry);
    if (!choice.paddock && choice !== editedChoice) {
      editedChoice = choice;
      editor.start(choice.geometry);
    }
    showSelection();
  }

  function showSelection() {
    const { paddock } = getChoice();
    map.showOverlay([...markedShapes, { geometry: paddock?.geometry, style: "draft" }]);
    editor.setHidden(Boolean(paddock));
  }

  /** Return the fields of an edit that name the fence. */
  function getFence() {
    const { paddock, geometry } = getChoice();
    if (paddock) return { paddock_id: paddock.id };
    const name = geometry && herd.current_edit.paddock_name;
    return { geometry: editor.finish(), ...(name && { paddock_name: name }) };
  }

  handleSelection();
  return {
    element: [createField(translate("Destination"), select), editor.element],
    editor,
    showSelection,
    getFence,
  };
}
