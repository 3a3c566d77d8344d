// The results of a search. They refresh by themselves.

import { callAPI, createErrorNotice, hasStatus, repeatRefresh, retryWhileUnavailable } from './api.js';
import { createBadge, createNotice, createPauseCheck, createStatusBadge } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { createDurationPlot } from './duration-plot.js';
import { formatCount, formatDuration, formatList, formatRootName, formatTime } from './format.js';
import { buildQuery, showSearchForm } from './search-form.js';
import { createTable } from './table.js';

const REFRESH_INTERVAL_MS = 5000;
const MAX_SHOWN_SPAN_COUNT = 3;
const OPERATION_HINT = ' A search by operation covers only entry spans: root, server and consumer spans, and those with a remote parent.'
  + ' For another span, search by its service and filter the trace.';

/** @type {Column<Summary>} */
const SPAN_DURATION_COLUMN = { title: 'Span duration', isNumber: true, render: (trace) => formatDuration(trace.span_duration_ms ?? 0) };
/** @type {Column<Summary>} */
const FAILURE_COLUMN = { title: 'Error starts in', isFreeText: true, render: createFailureLink };
/** @type {Column<Summary>[]} */
const RESULT_COLUMNS = [
  { title: 'Trace', render: createTraceLink },
  { title: 'Trace duration', isNumber: true, render: (trace) => formatDuration(trace.duration_ms) },
  { title: 'Status', render: (trace) => [createStatusBadge(trace), createUnverifiedNote(trace)] },
  { title: 'Triggers', render: (trace) => formatList(trace.trigger_names, 3) },
  { title: 'Services', render: (trace) => formatList(trace.services, trace.failing_span ? 1 : 3) },
  { title: 'Spans', isNumber: true, render: (trace) => formatCount(trace.span_count) },
  { title: 'Hosts', isNumber: true, render: (trace) => formatCount(trace.host_count) },
  { title: 'Triggered', isNumber: true, render: (trace) => formatTime(trace.accepted_at) },
];

/** @param {Summary} trace @param {MatchedSpan} span */
function getSpanURL(trace, span) {
  return `/traces/${trace.trace_id}?${new URLSearchParams({ span: span.span_id })}`;
}

/** @param {Summary} trace */
function createFailureLink(trace) {
  const span = trace.failing_span;
  return span && [
    createElement('a.failing-span', { href: getSpanURL(trace, span) }, span.service), createElement('span.muted', {}, ` on ${span.host}`),
    createElement('div.footnote.failure-text', { title: span.status_message ?? '' }, [span.name, span.status_message].filter(Boolean).join(': ')),
  ];
}

/** @param {Summary} trace */
function createTraceLink(trace) {
  return [
    createElement('a.trace-link', { href: `/traces/${trace.trace_id}` }, formatRootName(trace) || 'No root span'),
    trace.has_error && !trace.failing_span && createBadge('error', 'error'),
    createElement('div.identifier', {}, trace.trace_id),
    trace.matched_spans?.slice(0, MAX_SHOWN_SPAN_COUNT).map((span) => createElement('div.matched-span', {},
      createElement('a', { href: getSpanURL(trace, span) }, `${span.service}: ${span.name}`),
      createElement('span.muted', {}, ` ${formatDuration(span.duration_ms)}`))),
  ];
}

/** @param {Summary} trace */
function createUnverifiedNote({ status, gap }) {
  return status === 'incomplete' && gap === 'none' && createElement('div.footnote', {}, 'some hosts unverified');
}

/** @param {Summary[]} traces At least one. */
export function createResultTable(traces) {
  return createTable(RESULT_COLUMNS.toSpliced(1, 0,
    ...traces.some((trace) => trace.failing_span) ? [FAILURE_COLUMN] : [], ...traces[0].span_duration_ms === undefined ? [] : [SPAN_DURATION_COLUMN]), traces);
}

/** @param {ResultPage} page @param {URLSearchParams} fields */
function createResults({ traces, next_page_token: nextToken, timed_out: isTimedOut, covered_from: coveredFrom }, fields) {
  const nextFields = new URLSearchParams(fields);
  nextFields.set('page_token', nextToken ?? '');
  const emptyText = nextToken ? 'No match among the traces that the search has read so far.' : 'No stored trace matches. Retrace stores only the requests that were triggered.';
  return [
    isTimedOut && createNotice('warning', 'The search stopped at its time limit, so further traces may match',
      coveredFrom && `It has read the traces since ${formatTime(coveredFrom)}. `, 'The next page continues it.'),
    traces.length > 0
      ? [createDurationPlot(traces), createElement('section.card', {}, createResultTable(traces))]
      : createElement('p.card.empty', {}, emptyText, fields.get('operation') && OPERATION_HINT),
    nextToken && createElement('a.next-page', { href: `/?${nextFields}` }, 'Next page →'),
  ];
}

/** @param {HTMLElement} container */
export async function showSearchPage(container) {
  const fields = new URLSearchParams(location.search);
  showSearchForm(container, fields);
  const results = container.appendChild(createElement('div.stack', {}, createElement('p.empty', {}, 'Searching…')));
  const isPaused = createPauseCheck(container, () => results.querySelector('a:hover, a:focus-visible'),
    'Updates are paused while the pointer or the focus is on a result');
  const refreshResults = async () => {
    const query = buildQuery(fields);
    query.set('failing_span', 'true');
    const content = createResults(await callAPI(`traces?${query}`), fields);
    if (!isPaused()) updateChildren(results, content);
  };
  await retryWhileUnavailable(async () => {
    await refreshResults();
    repeatRefresh(() => REFRESH_INTERVAL_MS, refreshResults);
  }, (error) => updateChildren(results,
    createErrorNotice(error instanceof RangeError || hasStatus(error, 400) ? 'The search is not valid' : 'The search failed', error)));
}
