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
  const details = createStack();
  let stateBeforeRelease; // Undefined until a release is saved, and null if no load preceded it.

  // No dry run precedes this request, so that neither a slow connection nor a colleague's change delays it.
  async function releaseRanch(_, saveOnce) {
    // With the key of an unanswered release that has since been undone, the server would save nothing.
    await saveOnce(api, { path: ["release"], body: {}, needsNewKey: true }, TITLE);
    stateBeforeRelease = store.state;
    update();
    await refreshData();
  }

  // The form stays after a release, because a retired collar or a restore can leave fences that no herd shows.
  const form = createForm(
    { submitLabel: translate("Release all animals"), variant: "danger", onSubmit: releaseRanch },
    explanation,
  );
  delaySubmission(form);

  function update() {
    const isStateOutdated = store.state === stateBeforeRelease;
    const releasedHerds = store.state?.herds.filter((herd) => herd.is_released) ?? [];
    const hasProgress = !isStateOutdated && releasedHerds.length > 0;
    progress.hidden = !hasProgress && !isStateOutdated;
    details.hidden = !hasProgress;
    patchChildren(
      progress,
      isStateOutdated && createSavedNotice(),
      hasProgress && createProgress(context, releasedHerds),
    );
    patchChildren(details, hasProgress && createDetails(context, releasedHerds));
    patchChildren(
      explanation,
      createWarning(describeEffect(store.state)),
      createParagraph(
        translate(
          "For a fire or a flood. Every fence is removed ahead of all other messages, and every plan is suspended. You can undo it afterwards.",
        ),
      ),
    );
  }

  // Only content of a fixed height precedes the form.
  const element = createStack(createViewHeader(TITLE, buildLink("herds")), progress, form, details);
  return { element, update };
}

function describeEffect(state) {
  if (!state) return translate("No fence will hold any animal of this ranch.");
  return translate("No fence will hold {animals}: {herds}.", {
    animals: formatAnimalCount(state.collars.length),
    herds: formatNames(state.herds.map(({ id }) => id)),
  });
}

function createSavedNotice() {
  const detail = translate("It is not known yet which collars have confirmed it.");
  const notice = createNotice("waiting", translate("The release is saved"), detail);
  return createElement("div.gate", { role: "status" }, notice);
}

function createProgress(context, herds) {
  const sumField = (field) => herds.reduce((sum, herd) => sum + herd[field], 0);
  const [count, total] = [sumField("ready_count"), sumField("collar_count")];
  const { tone, title, detail } = context.store.source.isCurrent
    ? describeProgress(count, total)
    : UNKNOWN_STATUS;
  return [
    createElement(
      "div.gate",
      { role: "status" },
      createNotice(tone, title, detail),
      createBar({ good: count, empty: total - count }),
    ),
    createButton(translate("Undo the release"), () => reviewUndo(context)),
  ];
}

function createDetails(context, herds) {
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
