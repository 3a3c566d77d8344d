// The content of the waterfall's axis and rows.

import { createBadge } from './components.js';
import { createElement } from './dom.js';
import { formatDuration } from './format.js';
import { explainReason } from './reasons.js';
import { getGapTitle } from './span-details.js';

const AXIS_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];
/** A shorter part of the critical path would be invisible, and a span may have thousands. */
const MIN_CRITICAL_FRACTION = 0.001;

/** @param {Interval} range */
export function createAxisLabels(range) {
  return AXIS_FRACTIONS.map((fraction) => createElement('span', { style: { left: `${100 * fraction}%` } },
    range.start > 0 && fraction > 0 && '+', formatDuration(fraction > 0 ? fraction * range.duration : range.start)));
}

/** @param {string} selector @param {Interval} interval @param {Interval} range @param {string} [label] */
function createBar(selector, { start, duration }, range, label) {
  const [left, right] = [start, start + duration].map((time) => (100 * (time - range.start)) / range.duration);
  const style = { left: `${Math.max(left, 0)}%`, width: `${Math.min(right, 100) - Math.max(left, 0)}%` };
  return right >= 0 && left <= 100 && createElement(selector, { style }, label && createElement('span', {}, label));
}

/** @param {TreeNode} node @param {Interval} range The time that the axis shows. @param {string | false} prefix Precedes the name. */
export function createRowCells(node, range, prefix) {
  const { gap } = node;
  const name = gap ? [gap.destination, explainReason(gap.reason).meaning].filter(Boolean).join(': ') : node.name;
  const subject = gap ? createBadge(getGapTitle(gap), gap.confirmed ? 'error' : 'warning') : createElement('bdi.service', {}, node.service);
  return [
    createElement('div.span-label', { title: `${subject.textContent}: ${name}` },
      createElement('span.toggle'), prefix && createElement('span.prefix', {}, prefix), subject, createElement('bdi.name', {}, name)),
    createElement('bdi.host', { title: node.host }, node.host),
    createElement('div.timeline', {},
      gap ? node.duration > 0 && createBar(`div.bar.gap.${gap.confirmed ? 'error' : 'warning'}`, node, range) : createBar('div.bar', node, range, formatDuration(node.duration)),
      node.criticalIntervals.filter(({ duration }) => duration >= MIN_CRITICAL_FRACTION * range.duration)
        .map((interval) => createBar('div.critical', interval, range))),
  ];
}
