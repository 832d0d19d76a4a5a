// The emergency release of the whole ranch, its progress and its undo.

import {
  createBar,
  createButton,
  createList,
  createNotice,
  createParagraph,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createToneIcon,
  createViewHeader,
  createWarning,
} from "../../components.js";
import { createElement, patchChildren } from "../../dom.js";
import { formatAnimalCount, formatNames } from "../../format.js";
import { createForm, delaySubmission } from "../../forms.js";
import { translate } from "../../i18n.js";
import { reviewInDialog } from "../../operations/review.js";
import { UNKNOWN_STATUS } from "../../status.js";
import { createAnimalList } from "../animals/animal-list.js";

const TITLE = translate("Emergency release");

export function createReleaseView(context) {
  const { api, store, buildLink, refreshData } = context;
  const progress = createStack();
  const explanation = createStack();

  // No dry run precedes this request, so that neither a slow connection nor a colleague's change delays it.
  async function releaseRanch(_, saveOnce) {
    // With the key of an unanswered release that has since been undone, the server would save nothing.
    await saveOnce(api, { path: ["release"], body: {}, needsNewKey: true }, TITLE);
    await refreshData();
  }

  // The form stays after a release, because a retired collar or a restore can leave fences that no herd shows.
  const form = createForm(
    { submitLabel: translate("Release all animals"), variant: "danger", onSubmit: releaseRanch },
    explanation,
  );
  delaySubmission(form);

  function update() {
    const { herds, collars } = store.state;
    const releasedHerds = herds.filter((herd) => herd.is_released);
    const parameters = {
      animals: formatAnimalCount(collars.length),
      herds: formatNames(herds.map(({ id }) => id)),
    };
    progress.hidden = !releasedHerds.length;
    patchChildren(progress, !progress.hidden && createProgress(context, releasedHerds));
    patchChildren(
      explanation,
      createWarning(translate("No fence will hold {animals}: {herds}.", parameters)),
      createParagraph(
        translate(
          "For a fire or a flood. Every fence is removed ahead of all other messages, and every plan is suspended. You can undo it afterwards.",
        ),
      ),
    );
  }

  return { element: createStack(createViewHeader(TITLE, buildLink("herds")), progress, form), update };
}

function createProgress(context, herds) {
  const sumField = (field) => herds.reduce((sum, herd) => sum + herd[field], 0);
  const [count, total] = [sumField("ready_count"), sumField("collar_count")];
  const { tone, title, detail } = context.store.poller.isCurrent
    ? describeProgress(count, total)
    : UNKNOWN_STATUS;
  const unconfirmed = herds.flatMap((herd) => herd.collars).filter((collar) => !collar.has_due_fence);
  const rows = herds.map((herd) =>
    createRow({
      href: context.buildLink("herd", herd.id),
      leading: createToneIcon(herd.readiness === "no_fence" ? "good" : "waiting"),
      title: herd.id,
      details: [
        herd.penned_count > 0 &&
          translate("Staying penned: {animals}.", { animals: formatAnimalCount(herd.penned_count) }),
      ],
      trailing: createRowValue(
        translate("{count} of {total}", { count: herd.ready_count, total: herd.collar_count }),
      ),
    }),
  );
  return [
    createElement(
      "div.gate",
      { role: "status" },
      createNotice(tone, title, detail),
      createBar({ good: count, empty: total - count }),
    ),
    createButton(translate("Undo the release"), () => reviewUndo(context)),
    createList(rows),
    unconfirmed.length > 0 &&
      createSection(translate("Not yet confirmed"), createAnimalList(context, unconfirmed)),
  ];
}

function describeProgress(count, total) {
  return {
    tone: count === total ? "good" : "waiting",
    title: translate("{count} of {total} collars have confirmed", { count, total }),
    detail: count < total && translate("The others may still hold their animals."),
  };
}

function reviewUndo(context) {
  reviewInDialog(context, {
    title: translate("Undo the release"),
    submitLabel: translate("Restore fences"),
    buildRequest: () => ({ path: ["release", "undo"] }),
    createDetails: () =>
      createParagraph(translate("A fence holds an animal again only once it is back inside.")),
    onSaved: () => context.navigate("herds"),
  });
}
