// The part of a trace's page above the waterfall: its figures, and what is missing.

import { createDisclosure, createFigures, createNotice, createStatusBadge, createTextWithCode } from './components.js';
import { createElement } from './dom.js';
import { formatCount, formatDuration, formatList, formatRootName, formatTime } from './format.js';
import { explainReason } from './reasons.js';
import { getGapKey, listGaps } from './span-tree.js';
import { createTable } from './table.js';

const MAX_INLINE_HOST_COUNT = 6;

/** @type {Column<Trace['warnings'][number]>[]} */
const WARNING_COLUMNS = [
  { title: 'Kind', render: (warning) => createElement('code', {}, warning.kind) },
  { title: 'Span ID', render: (warning) => warning.span_id },
  { title: 'Meaning', render: (warning) => (warning.kind === 'span_id_reused' ? 'Different spans have this ID, so their children are assigned by time.' : warning.host) },
];
/** @type {Column<Trace['hosts'][number]>[]} */
const HOST_COLUMNS = [
  { title: 'Host', render: (host) => host.host },
  { title: 'Spans', isNumber: true, render: (host) => formatCount(host.span_count) },
];
/** @type {Column<Trace['triggers'][number]>[]} */
const TRIGGER_COLUMNS = [
  { title: 'Trigger', render: (trigger) => trigger.name },
  { title: 'Received by', render: (trigger) => trigger.host },
  { title: 'Accepted', isNumber: true, render: (trigger) => formatTime(trigger.accepted_at) },
];

/** @param {Trace} trace */
function downloadTrace({ trace_id: traceID, resourceSpans }) {
  const text = JSON.stringify({ resourceSpans }, (_, value) => (Object.is(value, -0) ? JSON.rawJSON('-0.0') : value));
  const href = URL.createObjectURL(new Blob([text], { type: 'application/json' }));
  createElement('a', { href, download: `${traceID}.otlp.json` }).click();
  URL.revokeObjectURL(href);
}

/** @param {Trace} trace @param {SpanTree} tree @param {() => void} onTrigger */
export function createSummary(trace, tree, onTrigger) {
  const title = formatRootName(trace) || (tree.spanCount > 0 ? 'No root span' : 'No spans');
  return createElement('section.card', {},
    createElement('div.summary', {},
      createElement('div.title', {},
        createElement('h1', {}, title, createStatusBadge(trace)),
        createElement('div.identifier', {}, trace.trace_id)),
      createFigures([
        ['Duration', formatDuration(tree.duration)], ['Spans', formatCount(tree.spanCount)], ['Services', formatCount(tree.serviceCount)],
        ['Hosts', formatCount(trace.hosts.length)], ['Evidence', trace.evidence],
        ['Triggers', formatList([...new Set(trace.triggers.map(({ name }) => name))], 3)],
        ['Triggered', trace.triggers.length > 0 && formatTime(trace.triggers[0].accepted_at)],
      ]),
      createElement('div.actions', {},
        createElement('button.download', { onclick: () => downloadTrace(trace), title: 'Download as OTLP/JSON' }, 'Download'),
        trace.status === 'incomplete' && createElement('button.trigger', { onclick: onTrigger }, 'Trigger again'))),
    createDisclosure(`Hosts and triggers · revision ${trace.revision}${trace.watched_until ? ` · watched for late spans until ${formatTime(trace.watched_until)}` : ''}`,
      createElement('div.columns', {}, createTable(HOST_COLUMNS, trace.hosts), createTable(TRIGGER_COLUMNS, trace.triggers)),
      trace.triggers_truncated && createElement('p.empty', {}, 'Further triggers may not be listed.')),
    trace.warnings.length > 0 && createDisclosure(`Warnings (${trace.warnings.length})`, createTable(WARNING_COLUMNS, trace.warnings)));
}

/** @param {string[]} names */
function createNameList(names) {
  const distinct = [...new Set(names)].filter(Boolean);
  return distinct.length > MAX_INLINE_HOST_COUNT ? createDisclosure(formatList(distinct, MAX_INLINE_HOST_COUNT), distinct.join(', ')) : distinct.join(', ');
}

/** @type {Column<Missing[]>[]} */
const MISSING_COLUMNS = [
  { title: 'Hosts', render: (entries) => createNameList(entries.map((entry) => entry.host)) },
  {
    title: 'Cause',
    render: (entries) => [explainReason(entries[0].reason).meaning, ' ', createElement('code.muted', {}, entries[0].reason),
      createElement('div', {}, createNameList(entries.map((entry) => entry.destination ?? entry.detail)))],
  },
  { title: 'Remedy', render: ([entry]) => createTextWithCode(explainReason(entry.reason).remedy) },
];

/** @param {Column<Missing[]>[]} columns @param {Missing[]} entries */
function createReasonTable(columns, entries) {
  return createTable(columns, [...Map.groupBy(entries, (entry) => entry.reason).values()]);
}

/** @param {Missing[]} entries @param {boolean} hasGap */
function createUnverifiedNote(entries, hasGap) {
  const hosts = formatList([...new Set(entries.map((entry) => entry.host))], 3);
  const title = `${hasGap ? 'Also unverified' : 'No record refers to an absent span. Unverified'}: ${hosts} cannot prove that no further span exists.`;
  return createElement('section.card.unverified', {}, createDisclosure(title, createReasonTable(MISSING_COLUMNS, entries)));
}

/** Returns a notice for each kind of gap, and a note for the unverified hosts. @param {Trace} trace @param {(key: string) => void} showNode */
export function createMissingNotices(trace, showNode) {
  const gaps = new Set(listGaps(trace));
  /** @type {Column<Missing[]>[]} */
  const columns = [
    ...MISSING_COLUMNS, { title: '', isNumber: true, render: ([entry]) => createElement('button', { onclick: () => showNode(getGapKey(entry)) }, 'Show') },
  ];
  /** @param {Severity} severity @param {string} title @param {Missing[]} entries */
  const createGapNotice = (severity, title, entries) => entries.length > 0 && createNotice(severity, title, createReasonTable(columns, entries));
  const unverified = trace.missing.filter((entry) => !gaps.has(entry));
  return [
    createGapNotice('error', 'Confirmed loss: stored records prove that spans are absent', [...gaps].filter((entry) => entry.confirmed)),
    createGapNotice('warning', 'Suspected gap: a record refers to something that is absent', [...gaps].filter((entry) => !entry.confirmed)),
    unverified.length > 0 && createUnverifiedNote(unverified, trace.gap !== 'none'),
  ];
}
