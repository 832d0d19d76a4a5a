// Text for numbers and times. Times use the ranch's clock and time zone, never the browser's.

export function formatNumber(value, maximumFractionDigits = 0) {
  return value.toLocaleString("en", { maximumFractionDigits });
}

export function formatCount(count, noun, plural = `${noun}s`) {
  return `${formatNumber(count)} ${count === 1 ? noun : plural}`;
}

export function formatArea(areaHa) {
  return `${formatNumber(areaHa, areaHa < 10 ? 2 : 1)} ha`;
}

export function formatPercent(fraction, maximumFractionDigits = 0) {
  return `${formatNumber(100 * fraction, maximumFractionDigits)}%`;
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.max(1, Math.round(seconds))} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${formatNumber(seconds / 3600, 1)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

export function formatAge(timestamp, ranch) {
  if (!timestamp) return "never";
  return `${formatDuration((Date.parse(ranch.time) - Date.parse(timestamp)) / 1000)} ago`;
}

export function formatDateTime(timestamp, ranch) {
  const options = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" };
  return new Date(timestamp).toLocaleString("en-GB", { ...options, timeZone: ranch.time_zone });
}

/** Return the ranch's wall time `offsetS` from now as the value of a datetime-local input. */
export function formatInputTime(ranch, offsetS) {
  const date = new Date(Date.parse(ranch.time) + 1000 * offsetS);
  // The Swedish locale writes ISO 8601 with a space.
  return date.toLocaleString("sv", { timeZone: ranch.time_zone }).slice(0, 16).replace(" ", "T");
}

export function formatSentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

export function joinDetails(...parts) {
  return parts.filter(Boolean).join(" · ");
}

export function describeFence(edit) {
  if (!edit?.geometry) return "No fence";
  const name = edit.kind === "transit" ? "Transit fence" : (edit.paddock_name ?? "Drawn fence");
  return joinDetails(name, formatArea(edit.area_ha));
}

export const compareText = new Intl.Collator("en", { numeric: true }).compare;
