// Who has access to the ranch. An owner invites by link and revokes.

import {
  createButton,
  createButtonRow,
  createEmptyState,
  createHint,
  createList,
  createPlaceholder,
  createRow,
  createStack,
  createViewHeader,
} from "../../components.js";
import { confirmAction, showDialog } from "../../dialogs.js";
import { createElement, patchChildren } from "../../dom.js";
import { compareText, formatDateTime, joinDetails } from "../../format.js";
import { createField, createNameField, createRadioGroup, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { ROLE_LABELS } from "../../roles.js";

const POLL_INTERVAL_MS = 5_000;
const ACCESS_DAY_COUNTS = [1, 7, 30, 90, 365];
const ROLE_OPTIONS = {
  viewer: [ROLE_LABELS.viewer, translate("Sees everything, changes nothing")],
  farmer: [ROLE_LABELS.farmer, translate("Moves herds and edits the map")],
  owner: [ROLE_LABELS.owner, translate("Also invites and removes people")],
};

export function createPeopleView(context) {
  const poller = context.startPoller(() => context.api.listAll(["tokens"]), POLL_INTERVAL_MS);
  const content = createStack();

  function update() {
    if (!poller.data) return patchChildren(content, createPlaceholder(poller));
    const rows = poller.data
      .filter((token) => token.status === "active" || token.status === "invited")
      .sort((left, right) => compareText(left.name, right.name))
      .map((token) => createPersonRow(context, token, poller.data));
    patchChildren(
      content,
      rows.length ? createList(rows) : createEmptyState(translate("Nobody has access yet.")),
    );
  }

  const element = createStack(
    createViewHeader(translate("People"), context.buildLink("more")),
    createButton(translate("Invite someone"), () => promptForInvitation(context), "primary"),
    content,
  );
  return { element, update };
}

function createPersonRow(context, token, allTokens) {
  const created = allTokens.filter((other) => other.created_by === token.id && other.status === "active");
  const isOwnToken = token.id === context.session.identity.token_id;
  const formatTime = (timestamp) => ({ time: formatDateTime(timestamp, context.store.state.ranch) });
  return createRow({
    title: token.name,
    details: [
      joinDetails(ROLE_LABELS[token.role], isOwnToken && translate("You")),
      token.status === "invited" &&
        translate("Invited. The link works until {time}", formatTime(token.invitation_expires_at)),
      token.expires_at && translate("Access until {time}", formatTime(token.expires_at)),
    ],
    trailing:
      !isOwnToken && createButton(translate("Revoke"), () => confirmRevocation(context, token, created)),
  });
}

/** `created` are the active tokens that `token` created. */
function confirmRevocation({ api, refreshData, session }, token, created) {
  const title = translate("Revoke the access of {name}", token);
  const listNames = (isInvited) =>
    created
      .filter((other) => other.id !== session.identity.token_id)
      .filter((other) => Boolean(other.invitation_expires_at) === isInvited)
      .map((other) => other.name)
      .join(", ");
  const [programs, people] = [false, true].map(listNames);
  const sentences = [
    translate("{name} is signed out at once, and their open invitations stop working.", token),
    programs && translate("The tokens that they created also stop working: {programs}.", { programs }),
    people && translate("The people whom they invited keep their access: {people}.", { people }),
  ];
  confirmAction({
    title,
    explanation: sentences.join(" "),
    submitLabel: translate("Revoke"),
    onConfirm: async (_, saveOnce) => {
      await saveOnce(api, { method: "DELETE", path: ["tokens", token.id] }, title);
      await refreshData();
    },
  });
}

function promptForInvitation({ api, store, refreshData }) {
  const now = Date.parse(store.state.ranch.time);

  async function createInvitation(formData, saveOnce) {
    const dayCount = Number(formData.get("days"));
    const body = {
      name: formData.get("name").trim(),
      role: formData.get("role"),
      expires_at: dayCount ? new Date(now + dayCount * 86_400_000).toISOString() : null,
    };
    showInvitation(
      await saveOnce(api, { path: ["invitations"], body }, translate("Invitation for {name}", body)),
    );
    refreshData();
  }

  const durations = [
    [0, translate("Until revoked")],
    ...ACCESS_DAY_COUNTS.map((count) => [count, translate("{count} day|{count} days", { count })]),
  ];
  confirmAction(
    {
      title: translate("Invite someone"),
      submitLabel: translate("Create link"),
      variant: "primary",
      onConfirm: createInvitation,
    },
    createNameField(translate("Name")),
    createRadioGroup(translate("Role"), "role", ROLE_OPTIONS, "farmer"),
    createField(translate("Access lasts"), createSelect({ name: "days" }, durations)),
  );
}

function showInvitation(invitation) {
  const url = new URL(`#invitation=${invitation.code}`, location).href;
  const input = createElement("input", { readonly: true, value: url, onclick: () => input.select() });

  async function copyLink({ target }) {
    await navigator.clipboard.writeText(url);
    target.textContent = translate("Copied");
  }

  showDialog(translate("Invitation for {name}", invitation), (closeDialog) => [
    createField(translate("Invitation link"), input),
    createHint(translate("Send it to that person only. It works once, and is not shown again.")),
    // Browsers offer both functions only over HTTPS, and sharing mostly on phones.
    createButtonRow(
      navigator.share && createButton(translate("Share"), () => navigator.share({ url }), "primary"),
      navigator.clipboard && createButton(translate("Copy"), copyLink),
      createButton(translate("Close"), closeDialog),
    ),
  ]);
}
