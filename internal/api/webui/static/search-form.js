// The search form. Its fields are the API's parameters, except for range and one value of status.

import { callAPI } from './api.js';
import { createSelect } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { TIME_ZONE } from './format.js';

const RANGE_LABELS = {
  '': 'Any time', '1m': 'Last minute', '5m': 'Last 5 minutes', '15m': 'Last 15 minutes', '30m': 'Last 30 minutes', '60m': 'Last hour',
  '360m': 'Last 6 hours', '1440m': 'Last 24 hours', custom: 'Custom',
};
const STATUS_LABELS = { '': 'Any status', complete: 'Complete', incomplete: 'Incomplete', collecting: 'Collecting' };
/** The values that only the links of earlier releases have. */
const EARLIER_STATUS_LABELS = { confirmed_loss: 'Incomplete: confirmed loss', unverified: 'Incomplete: no confirmed loss' };
const GAP_LABELS = { '': 'Any', none: 'No gap', suspected: 'Suspected gap', confirmed: 'Confirmed loss' };
const TIME_BOUNDS = ['from', 'to'];
/** @type {Record<string, number>} */
const MILLISECONDS_BY_UNIT = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/** @param {URLSearchParams} fields */
function hasTimeBound(fields) {
  return TIME_BOUNDS.some((name) => fields.get(name));
}

/** @param {URLSearchParams} fields */
function getRange(fields) {
  return fields.getAll('range').join().trim() || (hasTimeBound(fields) ? 'custom' : '');
}

/**
 * Returns the API's parameters for the fields in the page's URL. It throws a RangeError for an invalid range, and leaves the
 * validation of all other fields to the API.
 * @param {URLSearchParams} fields
 */
export function buildQuery(fields) {
  const query = new URLSearchParams([...fields].filter(([name]) => name !== 'range').flatMap(([name, value]) =>
    (name === 'status' && Object.hasOwn(EARLIER_STATUS_LABELS, value)
      ? [[name, 'incomplete'], ['confirmed_loss', String(value === 'confirmed_loss')]] : [[name, value]])));
  const range = getRange(fields);
  if (range === '' || range === 'custom') return query;
  const [, count, unit] = /^([1-9]\d{0,4})([smhd])$/.exec(range) ?? [];
  if (!unit) throw new RangeError(`range=${range}: expected custom, or 1 to 99999 with the unit s, m, h or d, such as 15m`);
  if (hasTimeBound(fields)) throw new RangeError(`range=${range} cannot be combined with from or to`);
  query.set('from', new Date(Math.max(0, Date.now() - Number(count) * MILLISECONDS_BY_UNIT[unit])).toISOString());
  return query;
}

/** Returns the repeated values, confirmed_loss and read_time, which have no permanent control. @param {URLSearchParams} fields */
function listExtraFields(fields) {
  const names = [...fields.keys()];
  return [...fields].filter(([name], index) =>
    name === 'confirmed_loss' || name === 'read_time' || (['q', 'trigger', 'service', 'attribute'].includes(name) && names.indexOf(name) < index));
}

/** Returns the value of a datetime-local input. @param {string | null} text */
function convertToLocalTime(text) {
  const time = new Date(text ?? NaN);
  return new Date(time.getTime() - time.getTimezoneOffset() * 60_000).toJSON()?.slice(0, 19) ?? '';
}

/**
 * Keeps initialText unless the user has changed the input, because a local time is ambiguous in the hour that a time zone repeats.
 * @param {string} localText @param {string | null} initialText
 */
function convertToUTC(localText, initialText) {
  const isUnchanged = initialText && Date.parse(localText) === Date.parse(convertToLocalTime(initialText));
  return new Date(isUnchanged ? initialText : localText).toISOString();
}

/**
 * Puts times in the URL as UTC, so that a link finds the same traces in every time zone.
 * @param {HTMLFormElement} form @param {URLSearchParams} initialFields
 */
function submitSearch(form, initialFields) {
  const values = new FormData(form);
  const fields = new URLSearchParams();
  for (const [name, value] of values) {
    const text = String(value).trim();
    if (text && !TIME_BOUNDS.includes(name)) fields.append(name, text);
    else if (text && values.get('range') === 'custom') fields.set(name, convertToUTC(text, initialFields.get(name)));
  }
  location.assign(`${location.pathname}?${fields}`);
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

/** @param {URLSearchParams} fields @param {Record<string, string>} labels Those of the ranges. */
function createRangeControls(fields, labels) {
  /** @param {string} name */
  const createTimeInput = (name) => createElement('input', { name, type: 'datetime-local', step: 1, defaultValue: convertToLocalTime(fields.get(name)) });
  const range = getRange(fields);
  return {
    Triggered: createSelect({ name: 'range' }, Object.hasOwn(labels, range) ? labels : { ...labels, [range]: `Last ${range}` }, range),
    [`From (${TIME_ZONE})`]: createTimeInput('from'),
    [`To (${TIME_ZONE})`]: createTimeInput('to'),
  };
}

/**
 * The fields are the form's default values, so form.reset() restores them.
 * @param {HTMLElement} container @param {URLSearchParams} fields @param {Record<string, HTMLElement>} controlByLabel @param {Child[]} others
 */
function showForm(container, fields, controlByLabel, ...others) {
  const form = createElement('form', { className: 'card filters', autocomplete: 'off' },
    Object.entries(controlByLabel).map(([label, control]) => createElement('label', {}, label, control)), others);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    submitSearch(form, fields);
  });
  container.replaceChildren(form);
  // The back/forward cache restores the form as it was submitted, which is the next search.
  addEventListener('pageshow', ({ persisted }) => persisted && form.reset());
  return form;
}

/** Shows the form of the incident page. @param {HTMLElement} container @param {URLSearchParams} fields */
export function showScopeForm(container, fields) {
  const form = showForm(container, fields, {
    'Only the traces that match this TraceQL': createElement('input', { name: 'q', placeholder: '{ resource.service.name = "payments" }', defaultValue: fields.get('q') ?? '' }),
    ...createRangeControls(fields, Object.fromEntries(Object.entries(RANGE_LABELS).filter(([range]) => range))),
  }, createElement('button.primary', {}, 'Apply'));
  form.classList.add('scope');
}

/** @param {HTMLElement} container @param {URLSearchParams} fields */
export function showSearchForm(container, fields) {
  /** @param {string} name @param {string} placeholder */
  const createInput = (name, placeholder) => createElement('input', { name, placeholder, defaultValue: fields.get(name) ?? '' });
  /** @param {string} name @param {Record<string, string>} labels */
  const createChoice = (name, labels) => createSelect({ name }, labels, fields.get(name));
  const [service, operation] = [createInput('service', 'Any service'), createInput('operation', 'Any operation')];
  const controlByLabel = {
    TraceQL: createInput('q', '{ resource.service.name = "payments" && duration > 1s }'),
    ...createRangeControls(fields, RANGE_LABELS),
    Service: service,
    'Operation of the service': operation,
    'Trigger name': createInput('trigger', 'Any trigger'),
    Attribute: createInput('attribute', 'payment.id=42'),
    Status: createChoice('status', { ...STATUS_LABELS, ...Object.hasOwn(EARLIER_STATUS_LABELS, fields.get('status') ?? '') && EARLIER_STATUS_LABELS }),
    Gap: createChoice('gap', GAP_LABELS),
    Errors: createChoice('has_error', { '': 'Any', true: 'With errors' }),
    'Min duration': createInput('min_duration', '250 ms'),
    'Max duration': createInput('max_duration', '5 s'),
    Order: createChoice('order', { '': 'Newest first', slowest: 'Slowest first' }),
    Results: createElement('input', { name: 'limit', type: 'number', min: 1, max: 1000, placeholder: 50, defaultValue: fields.get('limit') ?? '' }),
  };
  const form = showForm(container, fields, controlByLabel,
    listExtraFields(fields).map(([name, defaultValue]) => createElement('label', {}, `And ${name}`, createElement('input', { name, defaultValue }))),
    createElement('button.primary', {}, 'Search'));
  for (const input of [service, operation]) {
    input.setAttribute('list', `${input.name}-names`);
    form.append(createElement('datalist', { id: `${input.name}-names` }));
  }
  const loadOperations = () => service.value && loadSuggestions(operation, `operations?${new URLSearchParams({ service: service.value })}`);
  const loadServices = () => loadSuggestions(service, 'services');
  service.addEventListener('focus', loadServices);
  operation.addEventListener('focus', loadOperations);
  loadOperations();
  loadServices();
}
