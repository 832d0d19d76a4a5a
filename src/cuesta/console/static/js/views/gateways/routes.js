// The routes that a ranch's page and the cooperative's have in common.

import { createGatewayEditorView, createGatewayView } from "./gateway.js";
import { createGatewaysView } from "./gateways.js";

export const GATEWAY_ROUTES = {
  gateways: { tab: "gateways", createView: createGatewaysView },
  gateway: { tab: "gateways", createView: createGatewayView },
  "gateway-editor": {
    tab: "gateways",
    createView: createGatewayEditorView,
    layout: "editor",
    role: "administrator",
  },
};
