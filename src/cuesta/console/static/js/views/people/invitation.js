import { createButton, createButtonRow, createHint } from "../../components.js";
import { showDialog } from "../../dialogs.js";
import { createElement } from "../../dom.js";
import { createField } from "../../forms.js";
import { translate } from "../../i18n.js";

export function showInvitation(invitation) {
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
