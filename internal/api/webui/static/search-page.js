// The results of a search.

import { callAPI, createErrorNotice, hasStatus, retryWhileUnavailable } from './api.js';
import { createBadge, createNotice, createStatusBadge } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { createDurationPlot } from './duration-plot.js';
import { formatCount, formatDuration, formatList, formatTime } from './format.js';
import { buildQuery, showSearchForm } from './search-form.js';
import { createTable } from './table.js';

/** @type {Column<Summary>[]} */
const RESULT_COLUMNS = [
  { title: 'Trace', render: createTraceLink },
  { title: 'Duration', isNumber: true, render: (trace) => formatDuration(trace.duration_ms) },
  { title: 'Status', render: (trace) => createStatusBadge(trace.status, trace.confirmed_loss) },
  { title: 'Triggers', render: (trace) => formatList(trace.trigger_names, 3) },
  { title: 'Services', render: (trace) => formatList(trace.services, 3) },
  { title: 'Spans', isNumber: true, render: (trace) => formatCount(trace.span_count) },
  { title: 'Hosts', isNumber: true, render: (trace) => formatCount(trace.host_count) },
  { title: 'Triggered', isNumber: true, render: (trace) => formatTime(trace.accepted_at) },
];

/** @param {Summary} trace */
function createTraceLink(trace) {
  return [
    createElement('a.trace-link', { href: `/traces/${trace.trace_id}` }, trace.root_name || 'No root span'),
    trace.has_error && createBadge('error', 'error'),
    createElement('div.identifier', {}, trace.trace_id),
  ];
}

/** @param {ResultPage} page @param {URLSearchParams} fields */
function createResults({ traces, next_page_token: nextToken, possible_matches: possibleIDs }, fields) {
  const nextFields = new URLSearchParams(fields);
  nextFields.set('page_token', nextToken ?? '');
  return [
    possibleIDs && createNotice('warning', 'These traces have too many distinct values to index them all, and may match',
      possibleIDs.map((id) => createElement('div', {}, createElement('a', { href: `/traces/${id}` }, id)))),
    traces.length > 0
      ? [createDurationPlot(traces), createElement('section.card', {}, createTable(RESULT_COLUMNS, traces))]
      : createElement('p.card.empty', {}, 'No stored trace matches. Retrace stores only the requests that were triggered.'),
    nextToken && createElement('a.next-page', { href: `/?${nextFields}` }, 'Next page →'),
  ];
}

/** @param {HTMLElement} container */
export async function showSearchPage(container) {
  const fields = new URLSearchParams(location.search);
  showSearchForm(container, fields);
  const results = container.appendChild(createElement('div.stack', {}, createElement('p.empty', {}, 'Searching…')));
  await retryWhileUnavailable(
    async () => updateChildren(results, createResults(await callAPI(`traces?${buildQuery(fields)}`), fields)),
    (error) => updateChildren(results, createErrorNotice(hasStatus(error, 400) ? 'The search is not valid' : 'The search failed', error)));
}
