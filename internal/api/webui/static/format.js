// Text forms of numbers, times and attribute values.

/** @type {[string, number][]} */
const DURATION_UNITS = [['h', 3_600_000], ['min', 60_000], ['s', 1000], ['ms', 1]];

/** @type {Intl.DateTimeFormatOptions} */
const CLOCK_OPTIONS = { hour: '2-digit', minute: '2-digit', second: '2-digit', hourCycle: 'h23', timeZoneName: 'short' };
const clockFormat = new Intl.DateTimeFormat(undefined, CLOCK_OPTIONS);
const timeFormat = new Intl.DateTimeFormat(undefined, { ...CLOCK_OPTIONS, month: 'short', day: 'numeric' });

export const TIME_ZONE = timeFormat.resolvedOptions().timeZone;

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds === 0) return '0';
  const [unit, size] = DURATION_UNITS.find(([, unitSize]) => Math.abs(milliseconds) >= unitSize) ?? ['µs', 0.001];
  return `${Number((milliseconds / size).toPrecision(3))} ${unit}`;
}

/** @param {string | number} time */
export function formatTime(time) {
  return timeFormat.format(new Date(time));
}

/** @param {string | number} time */
export function formatTimeOfDay(time) {
  return clockFormat.format(new Date(time));
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString(undefined, { maximumFractionDigits: count < 100 ? 1 : 0 });
}

/** @param {TraceCounts} counts */
export function formatEstimate({ count, error }) {
  return error ? `${formatCount(count)} ± ${formatCount(error)}` : formatCount(count);
}

/** @param {number} share From 0 to 1. */
export function formatShare(share) {
  return share.toLocaleString(undefined, { style: 'percent', maximumFractionDigits: share < 0.1 || share > 0.99 ? 1 : 0 });
}

/** @param {string[]} names @param {number} maxCount */
export function formatList(names, maxCount) {
  const omittedCount = names.length - maxCount;
  return names.slice(0, maxCount).join(', ') + (omittedCount > 0 ? ` +${formatCount(omittedCount)}` : '');
}

/** @param {AnyValue} value @returns {string} */
export function formatValue(value = {}) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map(formatValue).join(', ')}]`;
  if (value.kvlistValue) return `{${(value.kvlistValue.values ?? []).map((entry) => `${entry.key}: ${formatValue(entry.value)}`).join(', ')}}`;
  const [scalar] = Object.values(value);
  return Object.is(scalar, -0) ? '-0' : String(scalar ?? '');
}

/** Returns an empty string if the trace has no root span. @param {Summary | Trace} trace */
export function formatRootName({ root_name: name, root_service: service }) {
  return name || (service ? `Unnamed span of ${service}` : '');
}

/** Returns the text of an attribute, or an empty string. @param {Attributed} owner @param {string} key */
export function formatAttribute(owner, key) {
  return formatValue(owner.attributes?.find((attribute) => attribute.key === key)?.value);
}
