// The search form and its results. The form's fields are the API's parameters, except for range and status.

import { callAPI } from './api.js';
import { createBadge, createElement, createNotice, createStatusBadge, createTable, setChildren } from './dom.js';
import { formatCount, formatDuration, formatList, formatTime } from './format.js';

const RANGE_OPTIONS = [['', 'Any time'], ['5', 'Last 5 minutes'], ['60', 'Last hour'], ['1440', 'Last 24 hours'], ['custom', 'Custom']];
const STATUS_OPTIONS = [
  ['', 'Any status'], ['complete', 'Complete'], ['incomplete', 'Incomplete'], ['confirmed_loss', 'Confirmed loss'], ['collecting', 'Collecting'],
];
const DIRECT_PARAMETERS = ['service', 'trigger', 'min_duration', 'max_duration', 'attribute', 'has_error', 'page_token'];

const RESULT_COLUMNS = [
  { title: 'Trace', render: createTraceLink },
  { title: 'Triggers', render: (trace) => trace.trigger_names.map((name) => createBadge(name)) },
  { title: 'Status', render: (trace) => createStatusBadge(trace.status, trace.confirmed_loss) },
  { title: 'Services', render: (trace) => formatList(trace.services, 3) },
  { title: 'Duration', isNumber: true, render: (trace) => formatDuration(trace.duration_ms) },
  { title: 'Spans', isNumber: true, render: (trace) => formatCount(trace.span_count) },
  { title: 'Hosts', isNumber: true, render: (trace) => formatCount(trace.host_count) },
  { title: 'Triggered', isNumber: true, render: (trace) => formatTime(trace.accepted_at) },
];

function createTraceLink(trace) {
  return [
    createElement('a.trace-link', { href: `/traces/${trace.trace_id}` }, trace.root_name || 'No root span'),
    trace.has_error && createBadge('error', 'error'),
    createElement('div.identifier', {}, trace.trace_id),
  ];
}

function createForm(fields, services) {
  const createLabel = (text, control) => createElement('label', {}, text, control);
  const createInput = (text, name, properties) => createLabel(text, createElement('input', { name, ...properties, value: fields.get(name) }));
  const createSelect = (text, name, options) => createLabel(text, createElement('select', { name },
    options.map(([value, label]) => new Option(label, value, false, value === fields.get(name)))));
  const serviceOptions = [...new Set([...services, fields.get('service')])].filter(Boolean).map((name) => [name, name]);
  return createElement('form.card.filters', {},
    createSelect('Triggered', 'range', RANGE_OPTIONS),
    createInput('From', 'from', { type: 'datetime-local', step: 1 }),
    createInput('To', 'to', { type: 'datetime-local', step: 1 }),
    createSelect('Service', 'service', [['', 'Any service'], ...serviceOptions]),
    createInput('Trigger name', 'trigger', { placeholder: 'slow' }),
    createSelect('Status', 'status', STATUS_OPTIONS),
    createSelect('Errors', 'has_error', [['', 'Any'], ['true', 'With errors']]),
    createInput('Min duration', 'min_duration', { placeholder: '250ms' }),
    createInput('Max duration', 'max_duration', { placeholder: '5s' }),
    createInput('Indexed attribute', 'attribute', { placeholder: 'payment.id=42' }),
    createElement('button.primary', {}, 'Search'));
}

function buildQuery(fields) {
  const query = new URLSearchParams([...fields].filter(([name]) => DIRECT_PARAMETERS.includes(name)));
  const status = fields.get('status') ?? '';
  if (status === 'confirmed_loss') query.set('confirmed_loss', 'true');
  else query.set('status', status);
  const range = fields.get('range');
  if (range === 'custom') {
    for (const name of ['from', 'to'].filter((bound) => fields.get(bound))) query.set(name, new Date(fields.get(name)).toISOString());
  } else if (range) {
    query.set('from', new Date(Date.now() - Number(range) * 60_000).toISOString());
  }
  return query;
}

function createResults(page, fields) {
  if (page.traces.length === 0) {
    return createElement('p.card.empty', {}, 'No stored trace matches. Retrace stores only the requests that were triggered.');
  }
  const nextFields = new URLSearchParams(fields);
  nextFields.set('page_token', page.next_page_token);
  return [
    createElement('section.card', {}, createTable(RESULT_COLUMNS, page.traces)),
    page.next_page_token && createElement('a.next-page', { href: `/?${nextFields}` }, 'Older traces →'),
  ];
}

async function loadResults(fields) {
  try {
    return createResults(await callAPI(`traces?${buildQuery(fields)}`), fields);
  } catch (error) {
    if (error.status !== 400) throw error;
    return createNotice('error', 'The search is not valid', error.message);
  }
}

export async function showSearchPage(container) {
  const fields = new URLSearchParams(location.search);
  const [{ services }, results] = await Promise.all([callAPI('services'), loadResults(fields)]);
  setChildren(container, createForm(fields, services), results);
}
