// The forecast of the next dawn: which ranches would be late, and what would help each.

import {
  createEmptyState,
  createHint,
  createList,
  createNotice,
  createPlaceholder,
  createRow,
  createRowValue,
  createSection,
  createStack,
  createToneIcon,
} from "../../components.js";
import { patchChildren } from "../../dom.js";
import { compareText, distinguishNames, formatAge, formatCollarCount, formatDuration } from "../../format.js";
import { createField, createForm, createSelect } from "../../forms.js";
import { translate } from "../../i18n.js";
import { hasRole } from "../../roles.js";
import { createPoint } from "../../map/coordinates.js";
import { createNavigationLinks, formatPosition } from "../../map/position.js";

const MAX_FORECAST_S = 12 * 3600; // The API gives null for a longer time.

export function createForecastView(context) {
  const { api, store, map } = context;
  const poller = context.startPoller(loadForecast);
  const result = createStack();

  async function loadForecast() {
    try {
      return await api.get(["forecasts", "latest"]);
    } catch (error) {
      if (error.status !== 404) throw error;
      return { ranches: [] };
    }
  }

  async function startForecast(formData) {
    const ranchId = formData.get("ranch");
    await api.send("POST", ["forecasts"], { moves: ranchId ? [{ ranch_id: ranchId }] : null });
    await poller.refresh();
  }

  function update() {
    if (!poller.data) return patchChildren(result, createPlaceholder(poller));
    const sites = poller.data.ranches.filter((ranch) => ranch.gateway);
    map.showOverlay(
      sites.map(({ name, gateway }) => ({
        geometry: createPoint(gateway.location),
        style: "draft",
        label: `+ ${name}`,
      })),
    );
    form.hidden = poller.data.status === "running" || !hasRole(context.session.identity, "operator");
    patchChildren(result, createResult(context, poller.data));
  }

  const getRanchLabel = distinguishNames(store.state.ranches);
  const ranchOptions = store.state.ranches
    .map((ranch) => [ranch.id, getRanchLabel(ranch)])
    .sort((left, right) => compareText(left[1], right[1]));
  const form = createForm(
    { submitLabel: translate("Run the forecast"), onSubmit: startForecast },
    createField(
      translate("If these herds move at dawn"),
      createSelect({ name: "ranch" }, [["", translate("All without a planned move")], ...ranchOptions]),
    ),
  );
  return { element: createStack(form, result), update };
}

function createResult(context, { status, ranches, deadline_s: deadlineS, created_at: createdAt }) {
  if (!status)
    return createEmptyState(
      translate("A forecast simulates the dawn with your own herds and gateways. It changes nothing."),
    );
  if (status === "running")
    return createNotice("waiting", translate("Simulating. This can take a few minutes."));
  if (status === "failed") return createNotice("bad", translate("The forecast failed. Run it again."));
  const count = ranches.filter((ranch) => ranch.is_late).length;
  const total = ranches.filter((ranch) => ranch.collar_count).length;
  const title = translate("Ranches that need more than {duration}: {count} of {total}", {
    duration: formatDuration(deadlineS),
    count,
    total,
  });
  const siteRows = ranches.filter((ranch) => ranch.gateway).map(createSiteRow);
  return [
    createNotice(selectTone(count, total), title, formatAge(createdAt, context.store.state.time)),
    createList(ranches.map((ranch) => createRanchRow(context, ranch))),
    siteRows.length > 0 && createSection(translate("Sites for new gateways"), createList(siteRows)),
    siteRows.length > 0 &&
      createHint(
        translate(
          "The map marks each site for a new gateway. Survey it first: the forecast knows no terrain.",
        ),
      ),
  ];
}

function createSiteRow({ name, gateway: { location } }) {
  return createRow({ title: name, details: [formatPosition(location), createNavigationLinks(location)] });
}

function selectTone(isLate, isSimulated) {
  if (isLate) return "bad";
  return isSimulated ? "good" : "neutral";
}

function formatLatency(seconds) {
  return seconds === null ? `> ${formatDuration(MAX_FORECAST_S)}` : formatDuration(seconds);
}

function createRanchRow({ buildLink }, ranch) {
  const { gateway, planning_lead_s: leadS, unobserved_collar_count: count } = ranch;
  const remedies = [
    leadS && translate("Plan the moves at least {duration} ahead", { duration: formatDuration(leadS) }),
    gateway &&
      translate("With a new gateway near {herd_id}: {duration}", {
        ...gateway,
        duration: formatLatency(gateway.p99_s),
      }),
  ];
  return createRow({
    href: buildLink("ranches", ranch.ranch_id),
    leading: createToneIcon(selectTone(ranch.is_late, ranch.collar_count)),
    title: ranch.name,
    details: [
      ranch.is_late
        ? translate("{count} of {total} collars late", {
            count: ranch.late_collar_count,
            total: ranch.collar_count,
          })
        : formatCollarCount(ranch.collar_count),
      ...(ranch.advice === "add_gateway" ? remedies.reverse() : remedies),
      count &&
        translate(
          "{count} collar left out, as it has not been heard|{count} collars left out, as they have not been heard",
          { count },
        ),
    ],
    trailing: ranch.collar_count > 0 && createRowValue(formatLatency(ranch.p99_s)),
  });
}
