// The account, and links to the records and settings of a ranch or of the cooperative.

import { createFacts, createList, createRow, createSection, createStack } from "../components.js";
import { formatDateTime } from "../format.js";
import { createLanguageField } from "../forms.js";
import { translate } from "../i18n.js";
import { createSignOutButton } from "../pages/sign-out.js";
import { describeIdentity, hasRole } from "../roles.js";
import { createIcon } from "../symbols.js";

const PEOPLE_DETAIL = translate("Invite someone, or end their access");
// The title and the detail of each route's link.
const LINKS = {
  grazing: [translate("Grazing"), translate("The use and the rest of each paddock")],
  welfare: [translate("Welfare"), translate("Cues and pulses, and whether each herd is learning")],
  inventory: [translate("Collars"), translate("Firmware, batteries and those to replace")],
  stolen: [translate("Stolen collars"), translate("Where they were last heard")],
  notifications: [translate("Notifications"), translate("Who is told when something is wrong")],
  people: [translate("People"), PEOPLE_DETAIL],
  staff: [translate("Staff"), PEOPLE_DETAIL],
  "track-retention": [translate("Keeping tracks"), translate("For how long the animals' positions are kept")],
  networks: [translate("Networks"), translate("The network servers, and the ranches of each")],
  nodes: [translate("Servers")],
  "access-log": [translate("Access log"), translate("Who changed access, keys and notifications")],
  devices: [translate("My devices"), translate("Add a device, or revoke a lost one")],
};

export function createRanchMenuView(context) {
  const ownerRoutes = hasRole(context.session.identity, "owner") ? ["people", "access-log", "track-retention"] : [];
  return createMenuView(context, ["grazing", "welfare", "inventory", "stolen", "notifications", ...ownerRoutes]);
}

export function createCooperativeMenuView(context) {
  const managerRoutes = hasRole(context.session.identity, "manager") ? ["notifications", "staff", "access-log"] : [];
  return createMenuView(context, ["inventory", "networks", "nodes", ...managerRoutes]);
}

function createMenuView({ session, store, buildLink }, routes) {
  const { identity } = session;
  const { ranch = {} } = store.state;
  const rows = [...routes, ...(identity.person_id ? ["devices"] : [])].map((route) => {
    const [title, ...details] = LINKS[route];
    return createRow({ href: buildLink(route), title, details, trailing: createIcon("forward") });
  });
  const facts = createFacts(
    [translate("Signed in as"), describeIdentity(identity)],
    [translate("Access ends"), identity.expires_at && formatDateTime(identity.expires_at, ranch)],
    [translate("Time zone"), ranch.time_zone],
  );
  const account = createSection(translate("Account"), facts, createLanguageField(), createSignOutButton(session));
  return { element: createStack(createList(rows), account) };
}
