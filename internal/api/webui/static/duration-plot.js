// A plot of the duration of search results over the time of their triggers. Each point links to its trace.

import { createElement } from './dom.js';
import { formatDuration, formatTime } from './format.js';

/** From this ratio of the longest to the median duration, a linear axis would hide the differences among most points. */
const LOGARITHMIC_RATIO = 20;

/** @param {Summary} trace */
function getDuration(trace) {
  return trace.span_duration_ms ?? trace.duration_ms;
}

/** @param {Summary[]} traces At least one. */
export function createDurationPlot(traces) {
  const times = traces.map((trace) => Date.parse(trace.accepted_at));
  const [startTime, endTime] = [Math.min(...times), Math.max(...times)];
  const durations = traces.map(getDuration).sort((a, b) => b - a);
  const isLogarithmic = durations[0] > LOGARITHMIC_RATIO * durations[durations.length >> 1];
  const [applyScale, invertScale] = isLogarithmic ? [Math.log1p, Math.expm1] : [Number, Number];
  const axisHeight = applyScale(durations[0]) || 1;
  const points = traces.map((trace, index) => createElement(`a.point.${trace.has_error ? 'error' : 'neutral'}`, {
    href: `/traces/${trace.trace_id}`,
    tabIndex: -1, // The table has the same links.
    title: `${trace.root_name ?? trace.trace_id}: ${formatDuration(getDuration(trace))}, ${formatTime(times[index])}`,
    style: {
      left: `${endTime > startTime ? (100 * (times[index] - startTime)) / (endTime - startTime) : 50}%`,
      bottom: `${(100 * applyScale(getDuration(trace))) / axisHeight}%`,
    },
  }));
  const caption = `${traces[0].span_duration_ms === undefined ? 'Trace' : 'Span'} duration of the results below${isLogarithmic ? ', logarithmic' : ''}. Squares have errors.`;
  return createElement('section.card.plot', { ariaHidden: true },
    createElement('div.duration-axis', {}, [1, 0.5, 0].map((fraction) => createElement('span', {}, formatDuration(invertScale(fraction * axisHeight))))),
    createElement('div.points', {}, points),
    createElement('div.time-axis', {}, [formatTime(startTime), caption, formatTime(endTime)].map((text) => createElement('span', {}, text))));
}
