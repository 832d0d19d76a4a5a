// The account, and links to the ranch's settings.

import { createFacts, createList, createRow, createSection, createStack } from "../../components.js";
import { formatDateTime } from "../../format.js";
import { translate } from "../../i18n.js";
import { createSignOutButton } from "../../pages/top-bar.js";
import { describeIdentity, hasRole } from "../../roles.js";
import { createIcon } from "../../symbols.js";

export function createMoreView({ session, store, buildLink }) {
  const { identity } = session;
  const { ranch } = store.state;
  const createLinkRow = (route, title, detail) =>
    createRow({ href: buildLink(route), title, details: [detail], trailing: createIcon("forward") });
  const rows = [
    createLinkRow(
      "notifications",
      translate("Notifications"),
      translate("Who is told when something is wrong"),
    ),
    hasRole(identity, "owner") &&
      createLinkRow("people", translate("People"), translate("Invite someone, or end their access")),
  ];
  const facts = createFacts(
    [translate("Signed in as"), describeIdentity(identity)],
    [translate("Access ends"), identity.expires_at && formatDateTime(identity.expires_at, ranch)],
    [translate("Time zone"), ranch.time_zone],
  );
  const account = createSection(translate("Account"), facts, createSignOutButton(session));
  return { element: createStack(createList(rows.filter(Boolean)), account) };
}
