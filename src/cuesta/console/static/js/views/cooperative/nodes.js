import { createList, createRow, createStack, createToneIcon } from "../../components.js";
import { patchChildren } from "../../dom.js";
import { formatCollarCount, joinDetails } from "../../format.js";
import { translate } from "../../i18n.js";

export function createNodesView({ store }) {
  const element = createStack();
  return { element, update: () => patchChildren(element, createList(store.state.nodes.map(createNodeRow))) };
}

function createNodeRow(node) {
  const ranchCount = translate("{count} ranch|{count} ranches", { count: node.ranch_count });
  return createRow({
    leading: createToneIcon(node.is_live ? "good" : "bad"),
    title: node.address,
    details: [
      node.is_live ? joinDetails(ranchCount, formatCollarCount(node.collar_count)) : translate("Down"),
    ],
  });
}
