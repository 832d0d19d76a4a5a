// Roles select which controls a page shows. The server enforces them.

import { translate } from "./i18n.js";

// Each role has the rights of those before it.
export const ROLE_LABELS = {
  viewer: translate("Viewer"),
  farmer: translate("Farmer"),
  owner: translate("Owner"),
  administrator: translate("Administrator"),
};

export function hasRole(identity, role) {
  const roles = Object.keys(ROLE_LABELS);
  return roles.indexOf(identity.role) >= roles.indexOf(role);
}

export function describeIdentity({ name, role }) {
  return role === "administrator" ? ROLE_LABELS[role] : `${name} (${ROLE_LABELS[role]})`;
}
