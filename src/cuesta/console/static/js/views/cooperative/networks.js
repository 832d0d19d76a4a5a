// The cooperative's network servers. A manager adds and changes them, and moves ranches between them.

import {
  createButton,
  createButtonRow,
  createFacts,
  createHint,
  createList,
  createNotFoundView,
  createNotice,
  createPlaceholder,
  createRow,
  createSection,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction } from "../../dialogs.js";
import { patchChildren } from "../../dom.js";
import { joinDetails } from "../../format.js";
import { createField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { createIcon } from "../../symbols.js";
import { DIALECT_LABELS, promptForNetwork, showWebhookToken } from "./network-form.js";

const DEFAULT_NETWORK_ID = "default";
const POLL_INTERVAL_MS = 15_000; // Each poll of a network's health sends the network server a request.
const HEALTH_NOTICES = {
  ok: ["good", translate("The server answers")],
  wrong_url: ["bad", translate("No such server answers at this address.")],
  wrong_key: ["bad", translate("The server refuses this key.")],
};

const getName = (network) => (network.id === DEFAULT_NETWORK_ID ? translate("Default network") : network.name);
const formatRanchCount = (count) => translate("{count} ranch|{count} ranches", { count });

export function createNetworksView(context) {
  const { api, session, buildLink } = context;
  const poller = context.startPoller(() => api.get(["networks"]), POLL_INTERVAL_MS);
  const element = createStack();
  const addButton = createButton(translate("Add a network"), () => promptForNetwork(api, null, poller), "primary");

  function update() {
    const rows = poller.data?.items.map((network) =>
      createRow({
        href: buildLink("network", network.id),
        title: getName(network),
        details: [joinDetails(DIALECT_LABELS[network.dialect], network.region, formatRanchCount(network.ranch_count))],
        trailing: createIcon("forward"),
      }),
    );
    patchChildren(
      element,
      createViewHeader(translate("Networks"), buildLink("more")),
      rows ? createList(rows) : createPlaceholder(poller),
      hasRole(session.identity, "manager") && addButton,
    );
  }

  return { element, update };
}

export function createNetworkView(context, networkId) {
  const { api, session, buildLink, navigate } = context;
  const path = ["networks", networkId];
  const isManager = hasRole(session.identity, "manager");
  const poller = context.startPoller(() => Promise.all([api.get(path), api.listAll(["ranches"])]), POLL_INTERVAL_MS);
  const healthPoller = context.startPoller(() => api.get([...path, "health"]), POLL_INTERVAL_MS);
  const element = createStack();
  const refresh = () => Promise.all([poller.refresh(), healthPoller.refresh()]);

  /** `buildRequest` takes the form's data. */
  function confirmRequest(title, explanation, buildRequest, { onSaved = refresh, field } = {}) {
    const onConfirm = async (formData, saveOnce) => onSaved(await saveOnce(api, buildRequest(formData), title));
    confirmAction({ title, explanation, submitLabel: title, onConfirm }, field);
  }

  function createAction(title, explanation, request, onSaved) {
    return createButton(title, () => confirmRequest(title, explanation, () => request, { onSaved }));
  }

  function promptForMove() {
    const options = poller.data[1].filter((ranch) => ranch.network_id !== networkId).map(({ id, name }) => [id, name]);
    confirmRequest(
      translate("Move a ranch here"),
      translate("Its present network keeps serving each collar until that collar joins this one."),
      (formData) => ({ method: "PUT", path: ["ranches", formData.get("ranch")], body: { network_id: networkId } }),
      { field: createField(translate("Ranch"), createSelect({ name: "ranch", required: true }, options)) },
    );
  }

  async function promptToFinishMove(ranchId) {
    const ranch = await api.get(["ranches", ranchId]).catch(() => ({}));
    const counts = { moved: ranch.moved_collar_count ?? "?", total: ranch.collar_count ?? "?" };
    confirmRequest(
      translate("Finish the move"),
      translate("Collars that have joined this network: {moved} of {total}. The others will get no more fences.", counts),
      () => ({ method: "PUT", path: ["ranches", ranchId], body: { previous_network_id: null } }),
    );
  }

  function createRanchRow(ranch) {
    const isArriving = ranch.network_id === networkId && ranch.previous_network_id;
    return createRow({
      title: ranch.name,
      details: [
        isArriving && translate("Moving from {name}", { name: ranch.previous_network_id }),
        ranch.network_id !== networkId && translate("Moving to {name}", { name: ranch.network_id }),
      ],
      trailing: isManager && isArriving && createButton(translate("Finish the move"), () => promptToFinishMove(ranch.id)),
    });
  }

  function createActions(network) {
    const tokenPath = [...path, "webhook-tokens"];
    return createButtonRow(
      createButton(translate("Change"), () => promptForNetwork(api, poller.data[0], { refresh })),
      network.has_previous_webhook_token
        ? createAction(
            translate("Revoke the previous token"),
            translate("First give the new token to every application on the server."),
            { method: "DELETE", path: [...tokenPath, "previous"] },
          )
        : createAction(
            translate("Create a webhook token"),
            translate("The present token stays valid until you revoke it."),
            { path: tokenPath },
            (saved) => (showWebhookToken(saved), refresh()),
          ),
      network.ranch_count + network.leaving_ranch_count === 0 &&
        createAction(translate("Delete"), translate("No ranch uses this network."), { method: "DELETE", path }, () =>
          navigate("networks"),
        ),
    );
  }

  function update() {
    if (poller.error?.status === 404) return patchChildren(element, createNotFoundView().element);
    if (!poller.data) return patchChildren(element, createPlaceholder(poller));
    const [network, ranches] = poller.data;
    const rows = ranches.filter((each) => [each.network_id, each.previous_network_id].includes(networkId));
    const isDefault = networkId === DEFAULT_NETWORK_ID;
    patchChildren(
      element,
      createViewHeader(getName(network), buildLink("networks")),
      healthPoller.data && !healthPoller.error && createNotice(...HEALTH_NOTICES[healthPoller.data.status]),
      createFacts(
        [translate("Server type"), DIALECT_LABELS[network.dialect]],
        [translate("Server address"), network.url],
        [translate("Radio region"), network.region],
        [translate("Webhook path"), network.webhook_path],
        [translate("Identifier"), network.id],
      ),
      isDefault && createHint(translate("The settings of the cooperative's servers define this network.")),
      isManager && !isDefault && createActions(network),
      rows.length > 0 && createSection(translate("Ranches"), createList(rows.map(createRanchRow))),
      isManager && ranches.length > network.ranch_count && createButton(translate("Move a ranch here"), promptForMove),
    );
  }

  return { element, update };
}
