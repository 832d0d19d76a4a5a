// One gateway: its state and the herds that it delays. The administrator can name it and set its position.

import {
  createFacts,
  createLinkButton,
  createList,
  createNotFoundView,
  createNotice,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createViewHeader,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { formatAge, formatCollarCount, formatNames, formatNumber } from "../../format.js";
import { createForm, createNameField } from "../../forms.js";
import { describeGateway, getGatewayTone } from "../../gateway-status.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { PointEditor } from "../../map/point-editor.js";
import { createNavigationLinks, formatPosition } from "../../map/position.js";
import { buildHref } from "../../router.js";

const findGateway = (store, gatewayId) => store.state.gateways.find((each) => each.gateway_id === gatewayId);

export function createGatewayView({ session, store, map, buildLink, signal }, gatewayId) {
  const element = createStack();
  store.searchRanches?.(gatewayId, signal); // Its ranches need not be among the latest.
  map.fitGeometries([findGateway(store, gatewayId)?.point]);

  function update() {
    const gateway = findGateway(store, gatewayId);
    if (!gateway) return patchChildren(element, createNotFoundView().element);
    const rows = gateway.delayedHerds.map((herd) =>
      createRow({
        href: buildHref("ranches", herd.ranch_id, "herd", herd.herd_id),
        title: herd.herd_id,
        details: [store.getRanchName(herd.ranch_id)],
        trailing: createRowValue(formatCollarCount(herd.pending_collar_count)),
      }),
    );
    patchChildren(
      element,
      createViewHeader(gateway.label, buildLink("gateways")),
      createNotice(getGatewayTone(gateway), describeGateway(gateway)),
      rows.length > 0 && createSection(translate("Herds that it delays"), createList(rows)),
      createFacts(
        [translate("Last heard"), gateway.last_seen_at && formatAge(gateway.last_seen_at, store.state.time)],
        [
          translate("Ranches"),
          store.state.ranch
            ? gateway.ranch_count
            : formatNames(gateway.ranchIds.map((id) => store.getRanchName(id))),
        ],
        [translate("Messages a minute"), formatNumber(gateway.downlinks_per_minute, 1)],
        [
          translate("Position"),
          gateway.location && [formatPosition(gateway.location), createNavigationLinks(gateway.location)],
        ],
        [translate("Identifier"), gateway.gateway_id],
      ),
      hasRole(session.identity, "operator") &&
        createLinkButton(translate("Set name and position"), buildLink("gateway-editor", gatewayId)),
    );
  }

  return { element, update };
}

export function createGatewayEditorView({ session, store, map, signal, buildLink, navigate }, gatewayId) {
  const gateway = findGateway(store, gatewayId);
  if (!gateway) return createNotFoundView();
  const editor = new PointEditor(map, signal);
  editor.start(gateway.point);
  map.fitGeometries([gateway.point]);

  async function saveGateway(formData, saveOnce) {
    const body = {
      name: formData.get("name").trim(),
      location: editor.isModified ? editor.finish().coordinates : undefined,
    };
    await saveOnce(
      session.api,
      { method: "PUT", path: ["gateways", gatewayId], body },
      translate("Save {name}", body),
    );
    await store.refresh();
    navigate("gateway", gatewayId);
  }

  const form = createForm(
    { submitLabel: translate("Save"), onSubmit: saveGateway },
    editor.element,
    createNameField(translate("Name"), { value: gateway.name }),
  );
  const header = createViewHeader(gateway.label, buildLink("gateway", gatewayId));
  return { element: createStack(header, form), hasUnsavedChanges: () => editor.isModified };
}
