// The search form. Its fields are the API's parameters, except for range and one value of status.

import { callAPI } from './api.js';
import { createSelect } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { TIME_ZONE } from './format.js';

const RANGE_LABELS = {
  '': 'Any time', '1m': 'Last minute', '5m': 'Last 5 minutes', '15m': 'Last 15 minutes', '30m': 'Last 30 minutes', '60m': 'Last hour',
  '360m': 'Last 6 hours', '1440m': 'Last 24 hours', custom: 'Custom',
};
const STATUS_LABELS = {
  '': 'Any status', complete: 'Complete', incomplete: 'Incomplete', confirmed_loss: 'Incomplete: confirmed loss',
  unverified: 'Incomplete: unverified', collecting: 'Collecting',
};
const DIRECT_PARAMETERS = ['service', 'operation', 'trigger', 'status', 'min_duration', 'max_duration', 'attribute', 'has_error', 'order', 'limit', 'page_token'];
const TIME_BOUNDS = ['from', 'to'];

/** Returns the API's parameters for the fields in the page's URL. @param {URLSearchParams} fields */
export function buildQuery(fields) {
  const range = fields.get('range');
  const query = new URLSearchParams([...fields].filter(([name]) => DIRECT_PARAMETERS.includes(name) || (range === 'custom' && TIME_BOUNDS.includes(name))));
  const status = fields.get('status');
  if (status === 'confirmed_loss' || status === 'unverified') {
    query.set('status', 'incomplete');
    query.set('confirmed_loss', String(status === 'confirmed_loss'));
  }
  const minutes = parseInt(range ?? '', 10);
  if (minutes > 0) query.set('from', new Date(Date.now() - minutes * 60_000).toISOString());
  return query;
}

/** Returns the value of a datetime-local input. @param {string | null} text */
function convertToLocalTime(text) {
  const time = new Date(text ?? NaN);
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toJSON()?.slice(0, 19) ?? '';
}

/** Puts times in the URL as UTC, so that a link finds the same traces in every time zone. @param {HTMLFormElement} form */
function submitSearch(form) {
  const values = new FormData(form);
  const fields = new URLSearchParams();
  for (const [name, value] of values) {
    const text = String(value).trim();
    if (text && !TIME_BOUNDS.includes(name)) fields.set(name, text);
    else if (text && values.get('range') === 'custom') fields.set(name, new Date(text).toISOString());
  }
  location.assign(`/?${fields}`);
}

/** Suggestions are optional: any name can be typed, and the search itself reports a failure. @param {HTMLInputElement} input @param {string} path */
async function loadSuggestions(input, path) {
  /** @type {{services?: string[], operations?: string[], truncated?: boolean}} */
  const { services, operations, truncated } = await callAPI(path).catch(() => ({}));
  if (input.list) updateChildren(input.list, (services ?? operations)?.map((name) => createElement('option', { value: quoteValue(name) })));
  input.nextElementSibling?.remove();
  if (truncated) input.after(createElement('span.footnote', {}, 'Suggestions omit older traces'));
}

/** Protects the space or the quotes around a value, which the API otherwise removes. @param {string} value */
export function quoteValue(value) {
  return /^[\s"]|\s$/.test(value) ? `"${value}"` : value;
}

/** The fields are the form's default values, so form.reset() restores them. @param {HTMLElement} container @param {URLSearchParams} fields */
export function showSearchForm(container, fields) {
  /** @param {string} name @param {string} placeholder */
  const createInput = (name, placeholder) => createElement('input', { name, placeholder, defaultValue: fields.get(name) ?? '' });
  /** @param {string} name */
  const createTimeInput = (name) => createElement('input', { name, type: 'datetime-local', step: 1, defaultValue: convertToLocalTime(fields.get(name)) });
  /** @param {string} name @param {Record<string, string>} labels */
  const createChoice = (name, labels) => createSelect({ name }, labels, fields.get(name));
  const [service, operation] = [createInput('service', 'Any service'), createInput('operation', 'Any operation')];
  const controlByLabel = {
    Triggered: createChoice('range', RANGE_LABELS),
    [`From (${TIME_ZONE})`]: createTimeInput('from'),
    [`To (${TIME_ZONE})`]: createTimeInput('to'),
    Service: service,
    'Operation of the service': operation,
    'Trigger name': createInput('trigger', 'Any trigger'),
    'Indexed attribute': createInput('attribute', 'payment.id=42'),
    Status: createChoice('status', STATUS_LABELS),
    Errors: createChoice('has_error', { '': 'Any', true: 'With errors' }),
    'Min duration': createInput('min_duration', '250 ms'),
    'Max duration': createInput('max_duration', '5 s'),
    Order: createChoice('order', { '': 'Newest first', slowest: 'Slowest first' }),
    Results: createElement('input', { name: 'limit', type: 'number', min: 1, max: 1000, placeholder: 50, defaultValue: fields.get('limit') ?? '' }),
  };
  const form = createElement('form', { className: 'card filters', autocomplete: 'off' },
    Object.entries(controlByLabel).map(([label, control]) => createElement('label', {}, label, control)), createElement('button.primary', {}, 'Search'));
  for (const input of [service, operation]) {
    input.setAttribute('list', `${input.name}-names`);
    form.append(createElement('datalist', { id: `${input.name}-names` }));
  }
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submitSearch(form);
  });
  container.replaceChildren(form);
  // The back/forward cache restores the form as it was submitted, which is the next search.
  addEventListener('pageshow', ({ persisted }) => persisted && form.reset());
  const loadOperations = () => service.value && loadSuggestions(operation, `operations?${new URLSearchParams({ service: service.value })}`);
  const loadServices = () => loadSuggestions(service, 'services');
  service.addEventListener('focus', loadServices);
  operation.addEventListener('focus', loadOperations);
  loadOperations();
  loadServices();
}
