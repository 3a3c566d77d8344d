// Text forms of numbers and times.

const DURATION_UNITS = [['h', 3_600_000], ['min', 60_000], ['s', 1000], ['ms', 1], ['µs', 0.001]];

export function formatDuration(milliseconds) {
  if (milliseconds === 0) return '0';
  const [unit, size] = DURATION_UNITS.find(([, unitSize]) => Math.abs(milliseconds) >= unitSize) ?? DURATION_UNITS.at(-1);
  return `${Number((milliseconds / size).toPrecision(3))} ${unit}`;
}

export function formatTime(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: 'medium', timeStyle: 'medium', hourCycle: 'h23' });
}

export function formatCount(count) {
  return count.toLocaleString();
}

export function formatList(names, maxCount) {
  const omittedCount = names.length - maxCount;
  return names.slice(0, maxCount).join(', ') + (omittedCount > 0 ? ` +${omittedCount}` : '');
}
