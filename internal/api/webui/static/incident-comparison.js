// What the selected spans have in common.

import { createElement } from './dom.js';
import { formatCount, formatShare } from './format.js';
import { formatServiceCondition } from './incident-state.js';
import { createTable } from './table.js';

const MAX_OUTCOME_COUNT = 2;
const MAX_ORIGIN_COUNT = 3;

/** @param {number} share @param {Severity} severity */
function createShareBar(share, severity) {
  return createElement(`span.share.${severity}`, { style: { '--share': `${100 * share}%` } }, formatShare(share));
}

/**
 * @param {import('./incident-state.js').IncidentView} view @param {Comparison} comparison
 * @param {{query: string, description: string}} spans The selected ones.
 */
export function createComparison(view, comparison, { query, description }) {
  const { values, outcomes, origins, selected_spans: spanCount, selected_sample: sample } = comparison;
  if (spanCount === 0) return createElement('p.empty', {}, `These traces have no ${description}.`);
  /** @param {string} condition */
  const getSpansURL = (condition) => view.getSearchURL(view.selection, `(${query}) | { ${condition} }`);
  /** @param {ComparedValue} value */
  const createValueLink = ({ key, value, condition, of_root: isOfRoot }) => createElement('a', {
    href: isOfRoot ? view.getSearchURL(view.selection, query, `{ span:parentID = nil && ${condition} }`) : getSpansURL(condition),
  }, createElement('span.muted', {}, `${key} = `), createElement('strong', {}, value), isOfRoot && createElement('span.muted', {}, ' on the root span'));
  /** @type {Column<ComparedValue>[]} */
  const columns = [
    { title: 'Attribute', isFreeText: true, render: createValueLink },
    { title: 'Selected', isNumber: true, render: (value) => createShareBar(value.selected_share, 'error') },
    { title: 'Baseline', isNumber: true, render: (value) => createShareBar(value.baseline_share, 'neutral') },
  ];
  const lacksBaseline = comparison.selected_without_baseline > spanCount / 2;
  return [
    createElement('dl.findings', {},
      createElement('dt', {}, 'Starts in'),
      createElement('dd.origins', {}, origins.slice(0, MAX_ORIGIN_COUNT).map(({ service, share }) => createElement('a', { href: getSpansURL(formatServiceCondition(service)) },
        createElement('strong', {}, service), createElement('span.muted', {}, ` ${formatShare(share)}`)))),
      outcomes.length > 0 && [createElement('dt', {}, 'Ends with'), createElement('dd', {}, outcomes.slice(0, MAX_OUTCOME_COUNT).map(createValueLink))]),
    values.length > 0 ? createTable(columns, values) : createElement('p.empty', {}, 'No attribute value is more frequent in them than chance explains.'),
    createElement('p.footnote', {},
      `Selected: ${sample.sampled ? 'about ' : ''}${formatCount(spanCount)} ${description}${sample.sampled ? `, from a sample of ${formatCount(sample.traces_read)} traces` : ''}. `,
      `Baseline: ${formatCount(comparison.baseline_spans)} other spans of the same operations, in the stored traces of the whole range.`,
      lacksBaseline && ' Most selected spans have no baseline: start the range before the incident.'),
  ];
}
