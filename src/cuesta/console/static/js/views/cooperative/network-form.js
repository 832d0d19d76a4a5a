// The dialogs that save a network, and that show its webhook token.

import { createButton, createHint } from "../../components.js";
import { confirmAction, showDialog } from "../../dialogs.js";
import { createElement } from "../../dom.js";
import { createField, createIdField, createInputField, createNameField, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";

export const DIALECT_LABELS = { tts: translate("The Things Stack"), chirpstack: translate("ChirpStack") };
const REGIONS = ["EU868", "US915", "AU915", "AS923-1", "AS923-1-DWELL"];
const ID_PATTERN = /^[a-z0-9][a-z0-9-]{0,31}$/;
// The form keeps these settings of an existing network. The command line changes them.
const KEPT_SETTINGS = [
  "rx1_delay_s",
  "downlink_tx_power_dbm",
  "max_downlinks_per_minute",
  "duty_cycle_model",
  "basics_station",
  "network_enforces_duty_cycle",
  "group_delivery",
  "large_fragments",
  "shared_gateways",
];

/** `network` is null for a new one. `poller` is refreshed after the change. */
export function promptForNetwork(api, network, poller) {
  const title = network ? translate("Change {name}", network) : translate("Add a network");

  async function saveNetwork(formData, saveOnce) {
    const getText = (name) => formData.get(name).trim() || undefined;
    const id = network?.id ?? getText("id");
    if (!ID_PATTERN.test(id ?? "")) {
      throw new Error(translate("An identifier has up to 32 lowercase letters, digits and hyphens."));
    }
    const body = {
      ...Object.fromEntries(KEPT_SETTINGS.map((name) => [name, network?.[name]])),
      ...Object.fromEntries(["name", "dialect", "url", "key", "region"].map((name) => [name, getText(name)])),
      gateway_broker_url: getText("broker"),
      rx2_spreading_factor: Number(formData.get("rx2")),
      rx_window: Number(formData.get("window")),
    };
    const request = { method: "PUT", path: ["networks", id], body, query: { create_only: !network } };
    const saved = await saveOnce(api, request, title);
    if (saved.webhook_token) showWebhookToken(saved);
    await poller.refresh();
  }

  const secret = { type: "password", autocomplete: "new-password" };
  confirmAction(
    {
      title,
      explanation: network && translate("An empty key or broker keeps its present value."),
      submitLabel: translate("Save"),
      variant: "primary",
      onConfirm: saveNetwork,
    },
    createNameField(translate("Name"), { value: network?.name }),
    !network && createIdField(translate("Identifier")),
    createField(
      translate("Server type"),
      createSelect({ name: "dialect" }, Object.entries(DIALECT_LABELS), network?.dialect),
    ),
    createInputField(translate("Server address"), { type: "url", name: "url", value: network?.url }),
    createInputField(translate("API key"), { ...secret, name: "key", required: !network }),
    createField(
      translate("Radio region"),
      createSelect({ name: "region" }, REGIONS.map((region) => [region, region]), network?.region),
    ),
    createInputField(translate("Spreading factor of RX2"), {
      type: "number",
      name: "rx2",
      min: 7,
      max: 12,
      value: network?.rx2_spreading_factor ?? 9,
    }),
    createField(
      translate("Receive window (ChirpStack only)"),
      createSelect({ name: "window" }, [...["RX1 + RX2", "RX1", "RX2"].entries()], network?.rx_window),
    ),
    createInputField(translate("Gateway broker (ChirpStack only)"), { ...secret, name: "broker", required: false }),
  );
}

export function showWebhookToken(network) {
  const input = createElement("input", { readonly: true, value: network.webhook_token, onclick: () => input.select() });
  showDialog(translate("Token created for {subject}", { subject: network.name }), (closeDialog) => [
    createField(translate("Webhook token"), input),
    createHint(translate("The network server sends it with each webhook. It is not shown again.")),
    createButton(translate("Close"), closeDialog),
  ]);
}
