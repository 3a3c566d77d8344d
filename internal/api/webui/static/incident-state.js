// The state of the incident page, which is all in its URL, and the requests and links that follow from it.

import { formatDuration, formatTimeOfDay } from './format.js';
import { buildQuery } from './search-form.js';

const DEFAULT_RANGE = '15m';
const PREFERRED_STEP_COUNT = 45;
const STEP_SECONDS = [1, 2, 5, 15, 30, 60, 120, 300, 900, 1800, 3600, 10_800, 43_200, 86_400];
const SCOPE_FIELDS = ['q', 'range', 'from', 'to'];
const SELECTION_FIELDS = ['failing', 'trigger', 'min_ms', 'max_ms', 'start', 'end'];
const ERRORS = '{ status = error }';

/** @param {number} time */
function formatISO(time) {
  return new Date(time).toISOString();
}

/** @param {number} milliseconds */
function formatLiteral(milliseconds) {
  return `${Math.round(milliseconds * 1e6)}ns`;
}

/** Returns the condition on a span of a service. @param {string} name */
export function formatServiceCondition(name) {
  return `resource.service.name = ${JSON.stringify(name)}`;
}

/** Returns the query for the errors that start in a service. @param {string} name */
function formatOriginQuery(name) {
  return `${ERRORS} !<< { status = error && ${formatServiceCondition(name)} }`;
}

/** Throws a RangeError for a field that the page does not know. @param {URLSearchParams} fields */
function checkFields(fields) {
  for (const [name, value] of fields) {
    if (![...SCOPE_FIELDS, ...SELECTION_FIELDS].includes(name)) throw new RangeError(`${name}: unknown parameter`);
    const isTime = ['from', 'to', 'start', 'end'].includes(name);
    if (isTime && Number.isNaN(Date.parse(value))) throw new RangeError(`${name}=${value}: expected a time such as 2027-01-08T10:00:00Z`);
    if (name.endsWith('_ms') && !(Number(value) >= 0)) throw new RangeError(`${name}=${value}: expected milliseconds`);
  }
}

/** Returns the fields of the current URL, with the default range. */
export function readFields() {
  const fields = new URLSearchParams([...new URLSearchParams(location.search)].filter(([, value]) => value));
  if (!['range', 'from', 'to'].some((name) => fields.has(name))) fields.set('range', DEFAULT_RANGE);
  return fields;
}

/** A view of the page at one instant. */
export class IncidentView {
  /** A relative range is aligned to the steps, so a refresh does not move traces between them. @param {URLSearchParams} fields */
  constructor(fields) {
    checkFields(fields);
    this.fields = fields;
    const bounds = buildQuery(new URLSearchParams([...fields].filter(([name]) => SCOPE_FIELDS.includes(name))));
    if (!bounds.has('from')) throw new RangeError('a custom range needs its start');
    this.isLive = !bounds.has('to');
    const from = Date.parse(bounds.get('from') ?? '');
    const to = this.isLive ? Date.now() : Date.parse(bounds.get('to') ?? '');
    this.step = 1000 * (STEP_SECONDS.findLast((seconds) => 1000 * seconds * PREFERRED_STEP_COUNT <= to - from) ?? 1);
    this.from = fields.has('from') ? from : Math.floor(from / this.step) * this.step;
    this.to = to;
    /** @type {TraceSelection} */
    this.selection = Object.fromEntries([...fields].filter(([name]) => SELECTION_FIELDS.includes(name)));
  }

  /** Returns the start and the end of some steps. @param {number} firstIndex @param {number} lastIndex */
  getStepRange(firstIndex, lastIndex = firstIndex) {
    const end = this.from + (lastIndex + 1) * this.step;
    return { start: formatISO(this.from + firstIndex * this.step), end: formatISO(this.isLive ? end : Math.min(end, this.to)) };
  }

  /** Returns the URL of this page with another selection. @param {TraceSelection} selection */
  getPageURL(selection) {
    return `/incident?${new URLSearchParams([...[...this.fields].filter(([name]) => SCOPE_FIELDS.includes(name)), ...Object.entries(selection)])}`;
  }

  /** Returns the URL of this page for the time of the selection. */
  getZoomURL() {
    const { start, end, ...others } = this.selection;
    const scope = [...this.fields].filter(([name]) => name === 'q');
    return `/incident?${new URLSearchParams([...scope, ['from', start ?? ''], ['to', end ?? ''], ...Object.entries(others)])}`;
  }

  /** @param {string[]} queries @param {Record<string, string>} values */
  #buildParameters(queries, values) {
    return new URLSearchParams([...[...queries, ...this.fields.getAll('q')].map((query) => ['q', query]), ...Object.entries(values)]);
  }

  getOverviewPath() {
    return `overview?${this.#buildParameters([], { from: formatISO(this.from), to: formatISO(this.to), step: `${this.step}ms` })}`;
  }

  /**
   * Returns the parameters of the search for exactly the traces of a selection.
   * @param {TraceSelection} selection @param {string[]} queries Further conditions. The results show the spans of the first.
   */
  buildSearch({ failing, trigger, min_ms: minMS, max_ms: maxMS, start, end }, ...queries) {
    return this.#buildParameters(failing ? [...queries, formatOriginQuery(failing)] : queries, {
      from: start ?? formatISO(this.from), to: end ?? formatISO(this.to),
      ...trigger && { trigger: `"${trigger}"` },
      ...Number(minMS) > 0 && { min_duration: formatLiteral(Number(minMS)) },
      ...maxMS && { max_duration: formatLiteral(Number(maxMS) - 1e-6) },
    });
  }

  /** @param {TraceSelection} selection @param {string[]} queries */
  getSearchURL(selection, ...queries) {
    return `/?${this.buildSearch(selection, ...queries)}`;
  }

  /** Returns the queries that the traces of the selection satisfy besides its own fields. With no selection, those are the failed ones. */
  listImpliedQueries() {
    return Object.keys(this.selection).length === 0 ? [ERRORS] : [];
  }

  /** Reports whether most traces of the selected trigger name, or else of the selected durations, have an error. @param {Overview} overview */
  #hasMostlyFailed({ triggers, durations }) {
    const { trigger, min_ms: minMS = 0, max_ms: maxMS = Infinity, start, end } = this.selection;
    const series = trigger
      ? triggers.filter(({ name }) => name === trigger)
      : durations.filter((bucket) => bucket.max_ms > Number(minMS) && bucket.min_ms < Number(maxMS));
    const [firstStep, endStep] = [start ? Date.parse(start) : this.from, end ? Date.parse(end) : Infinity].map((time) => Math.max(0, (time - this.from) / this.step));
    /** @param {'steps' | 'failed_steps'} field */
    const sumSteps = (field) => series.flatMap((counts) => counts[field].slice(Math.floor(firstStep), Math.ceil(endStep))).reduce((sum, count) => sum + count, 0);
    return sumSteps('failed_steps') > sumSteps('steps') / 2;
  }

  /**
   * Returns the spans that carry the failure or the delay of the selected traces. The condition on the trace is part of their filter,
   * so the spans of the other traces are the baseline.
   * @param {Overview} overview
   * @returns {{query: string, description: string}}
   */
  selectSpans(overview) {
    const { failing, trigger, min_ms: minMS, max_ms: maxMS } = this.selection;
    const traceConditions = [
      trigger && `.retrace.trigger = ${JSON.stringify(trigger)}`,
      minMS && `trace:duration >= ${formatLiteral(Number(minMS))}`,
      maxMS && `trace:duration < ${formatLiteral(Number(maxMS))}`,
    ].filter(Boolean);
    /** @param {string} condition */
    const formatFilter = (condition) => `{ ${[condition, ...traceConditions].join(' && ')} }`;
    const failureCondition = failing ? `status = error && ${formatServiceCondition(failing)}` : 'status = error';
    return failing || traceConditions.length === 0 || this.#hasMostlyFailed(overview)
      ? { query: `${ERRORS} !<< ${formatFilter(failureCondition)}`, description: 'spans in which an error starts' }
      : { query: formatFilter('duration >= trace:duration / 2'), description: 'spans that take at least half of their trace' };
  }

  /** @param {string} query */
  getComparisonPath(query) {
    const [from, to] = [formatISO(this.from), formatISO(this.to)];
    const { start = from, end = to } = this.selection;
    return `compare?${this.#buildParameters([query], { from, to, triggered_from: start, triggered_to: end, limit: '8' })}`;
  }

  /** Returns the selection in words. */
  describeSelection() {
    const { failing, trigger, min_ms: minMS, max_ms: maxMS, start, end } = this.selection;
    const parts = [
      failing && `whose errors start in ${failing}`,
      trigger && `with the trigger ${trigger}`,
      minMS && (maxMS ? `of ${formatDuration(Number(minMS))} to ${formatDuration(Number(maxMS))}` : `of at least ${formatDuration(Number(minMS))}`),
      !minMS && maxMS && `below ${formatDuration(Number(maxMS))}`,
      start && `from ${formatTimeOfDay(start)}`,
      end && `to ${formatTimeOfDay(end)}`,
    ].filter(Boolean);
    return parts.length > 0 ? `Traces ${parts.join(' ')}` : 'Failed traces';
  }
}
