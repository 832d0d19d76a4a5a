// Roles select which controls a page shows. The server enforces them.

import { translate } from "./i18n.js";

// Each role has the rights of those before it. A staff role includes the ranch role of the same index.
const RANCH_ROLES = ["viewer", "farmer", "owner"];
const STAFF_ROLES = ["observer", "operator", "manager", "administrator"];

export const ROLE_LABELS = {
  viewer: translate("Viewer"),
  farmer: translate("Farmer"),
  owner: translate("Owner"),
  observer: translate("Observer"),
  operator: translate("Operator"),
  manager: translate("Manager"),
  administrator: translate("Administrator"),
};

const getRank = (role) => Math.max(RANCH_ROLES.indexOf(role), STAFF_ROLES.indexOf(role));

export function hasRole(identity, role) {
  return getRank(RANCH_ROLES.includes(role) ? identity.role : identity.staffRole) >= getRank(role);
}

/** Return who the server's `identity` is in a ranch, or without `ranchId` in the cooperative, or null. */
export function selectIdentity(identity, ranchId) {
  const staffRole = identity.ranch_id === null ? identity.role : null;
  const membership = identity.ranches.find((access) => access.ranch_id === ranchId);
  if (!staffRole && !membership) return null;
  return { ...identity, ...(getRank(membership?.role) > getRank(staffRole) && membership), staffRole };
}

export function getAuthorName(name) {
  return name === "administrator" ? ROLE_LABELS.administrator : name;
}

export function describeIdentity({ name, role }) {
  return role === "administrator" ? ROLE_LABELS[role] : `${name} (${ROLE_LABELS[role]})`;
}
