// Text for numbers and times. Times use the server's clock and the ranch's time zone, never the browser's.

import { LOCALE, translate } from "./i18n.js";

const DATE_OPTIONS = { weekday: "short", day: "numeric", month: "short", year: "numeric" };
const TIME_OPTIONS = { hour: "2-digit", minute: "2-digit" };
const MAX_LISTED_NAME_COUNT = 5;

// Creating a formatter costs about a hundred times as much as using it.
const formatters = new Map();

function getFormatter(Formatter, options, locale = LOCALE) {
  const key = JSON.stringify([Formatter.name, locale, options]);
  if (!formatters.has(key)) formatters.set(key, new Formatter(locale, options));
  return formatters.get(key);
}

export function formatNumber(value, maximumFractionDigits = 0) {
  return getFormatter(Intl.NumberFormat, { maximumFractionDigits }).format(value);
}

export function formatArea(areaHa) {
  return `${formatNumber(areaHa, areaHa < 10 ? 2 : 1)} ha`;
}

export function formatPercent(fraction, maximumFractionDigits = 0) {
  return getFormatter(Intl.NumberFormat, { style: "percent", maximumFractionDigits }).format(fraction);
}

/** Return a function that gives an item's name, followed by its id if another of `items` has that name. */
export function distinguishNames(items) {
  const namesakes = Map.groupBy(items, (item) => item.name);
  return ({ id, name }) => (namesakes.get(name)?.length > 1 && name !== id ? `${name} (${id})` : name);
}

export function formatDuration(seconds) {
  if (seconds < 60) return `${Math.max(1, Math.round(seconds))} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${formatNumber(seconds / 3600, 1)} h`;
  return translate("{count} day|{count} days", { count: Math.round(seconds / 86_400) });
}

export function formatAge(timestamp, now) {
  const duration = formatDuration((Date.parse(now) - Date.parse(timestamp)) / 1000);
  return translate("{duration} ago", { duration });
}

/** The server's offsets apply, because a browser's time zone rules can be out of date. */
function formatInstant(timestamp, ranch, options, locale) {
  const timeMs = new Date(timestamp).getTime();
  const period = ranch.utc_offsets?.find(
    (each) => timeMs < Date.parse(each.ends_at) && timeMs >= Date.parse(each.starts_at),
  );
  const timeZone = period ? "UTC" : ranch.time_zone;
  const formatter = getFormatter(Intl.DateTimeFormat, { ...options, timeZone }, locale);
  return formatter.format(timeMs + 1000 * (period?.offset_s ?? 0));
}

export function formatDateTime(timestamp, ranch) {
  return formatInstant(timestamp, ranch, { ...DATE_OPTIONS, ...TIME_OPTIONS });
}

export function formatTime(timestamp, ranch) {
  return formatInstant(timestamp, ranch, TIME_OPTIONS);
}

// A local time is the value of a datetime-local input, such as "2030-05-01T06:00", in the ranch's time zone.

export function convertToLocalTime(timestamp, ranch) {
  // The Swedish locale writes ISO 8601 with a space.
  return formatInstant(timestamp, ranch, { dateStyle: "short", timeStyle: "short" }, "sv").replace(" ", "T");
}

/** A local time that a clock change skips is read with the offset from before the change. */
export function isLocalTimeOf(localTime, timestamp, ranch) {
  const timeMs = Date.parse(timestamp);
  const getShiftMs = (instantMs) =>
    Date.parse(`${convertToLocalTime(instantMs, ranch)}Z`) - Date.parse(`${localTime}Z`);
  const shiftMs = getShiftMs(timeMs);
  return shiftMs === 0 || (shiftMs > 0 && getShiftMs(timeMs - shiftMs) === -shiftMs);
}

/** Add calendar days, which keeps the time of day across a change to or from summer time. */
export function addDays(localTime, dayCount) {
  return new Date(Date.parse(`${localTime}Z`) + dayCount * 86_400_000).toISOString().slice(0, 16);
}

export function getNextDawn(ranch) {
  const now = convertToLocalTime(ranch.time, ranch);
  const dawn = `${now.slice(0, 10)}T06:00`;
  return dawn > now ? dawn : addDays(dawn, 1);
}

export function formatLocalTime(localTime) {
  return formatDateTime(`${localTime}Z`, { time_zone: "UTC" });
}

/** `date` is a day of the ranch's time zone, such as "2030-05-01". */
export function formatDay(date) {
  return formatInstant(date, { time_zone: "UTC" }, { weekday: "short", day: "numeric", month: "short" });
}

export function joinDetails(...parts) {
  return parts.filter(Boolean).join(" · ");
}

export function formatNames(names, maxCount = MAX_LISTED_NAME_COUNT) {
  const omittedCount = names.length - maxCount;
  const remainder = omittedCount > 0 ? [translate("{count} more", { count: omittedCount })] : [];
  return getFormatter(Intl.ListFormat, {}).format([...names.slice(0, maxCount), ...remainder]);
}

export function formatAnimalCount(count) {
  return translate("{count} animal|{count} animals", { count });
}

export function formatCollarCount(count) {
  return translate("{count} collar|{count} collars", { count });
}

/** Remove case, accents, spaces and punctuation, none of which a search should depend on. */
function normalizeText(text) {
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}]/gu, "");
}

export function matchesSearch(query, ...texts) {
  const normalizedQuery = normalizeText(query);
  return !normalizedQuery || texts.some((text) => text && normalizeText(text).includes(normalizedQuery));
}

export const compareText = new Intl.Collator(LOCALE, { numeric: true }).compare;
