// One trace: its summary, what is missing, and the waterfall.

import { callAPI } from './api.js';
import { createBadge, createElement, createFigures, createNotice, createStatusBadge, createTable, setChildren } from './dom.js';
import { formatCount, formatDuration, formatTime } from './format.js';
import { buildSpanTree } from './span-tree.js';
import { Waterfall } from './waterfall.js';

const POLL_INTERVAL_MS = 1000;

const REASON_DESCRIPTIONS = {
  evicted: 'The host overwrote spans before they were pinned.',
  history_expired: 'The request is older than the history of the host.',
  unreachable: 'The host did not answer before the timeout.',
  buffer_lost: 'The agent restarted without its buffer.',
  spans_dropped: 'Spans were, or may have been, lost before they reached the buffer.',
  still_running: 'The request was still running on the host at the timeout.',
  call_unresolved: 'The callee of a call from this host was never found.',
  pin_capacity: 'The host had no space to pin the spans.',
  size_limit: 'The trace passed the size limit.',
  storage_lost: 'An operator gave up stored data that may have held spans of this trace.',
  not_found: 'No host holds any span of this trace.',
};
const WARNING_DESCRIPTIONS = {
  host_unverified: 'The host could not be checked, and nothing ties it to this request.',
  parent_not_found: 'No host holds this parent span. It may belong to a browser or another system.',
  callee_not_found: 'This client span has no child. Its callee may be outside the fleet.',
};

const MISSING_COLUMNS = [
  { title: 'Host', render: (entry) => entry.host },
  { title: 'Reason', render: (entry) => createElement('code', {}, entry.reason) },
  { title: 'Meaning', render: (entry) => REASON_DESCRIPTIONS[entry.reason] },
  { title: 'Detail', render: (entry) => entry.detail },
];
const WARNING_COLUMNS = [
  { title: 'Host or span', render: (warning) => warning.host ?? warning.span_id },
  { title: 'Kind', render: (warning) => createElement('code', {}, warning.kind) },
  { title: 'Meaning', render: (warning) => WARNING_DESCRIPTIONS[warning.kind] },
];
const HOST_COLUMNS = [
  { title: 'Host', render: (host) => host.host },
  { title: 'Spans', isNumber: true, render: (host) => formatCount(host.span_count) },
];
const TRIGGER_COLUMNS = [
  { title: 'Trigger', render: (trigger) => trigger.name },
  { title: 'Received by', render: (trigger) => trigger.host },
  { title: 'Accepted', isNumber: true, render: (trigger) => formatTime(trigger.accepted_at) },
];

function createSummary(trace, tree) {
  const triggerNames = new Set(trace.triggers.map(({ name }) => name));
  return createElement('section.card', {},
    createElement('div.summary', {},
      createElement('div.title', {},
        createElement('h1', {}, tree.nodes[0]?.name ?? 'No spans', createStatusBadge(trace.status, trace.missing.some((entry) => entry.confirmed))),
        createElement('div.identifier', {}, trace.trace_id)),
      createFigures([
        ['Duration', formatDuration(tree.duration)], ['Spans', formatCount(tree.nodes.length)], ['Services', formatCount(tree.serviceCount)],
        ['Hosts', formatCount(trace.hosts.length)], ['Evidence', trace.evidence], ['Triggers', [...triggerNames].map((name) => createBadge(name))],
        ['Triggered', trace.triggers.length > 0 && formatTime(trace.triggers[0].accepted_at)],
      ])),
    createDisclosure('Hosts and triggers',
      createElement('div.columns', {}, createTable(HOST_COLUMNS, trace.hosts), createTable(TRIGGER_COLUMNS, trace.triggers))),
    trace.warnings.length > 0 && createDisclosure(`Warnings (${trace.warnings.length})`, createTable(WARNING_COLUMNS, trace.warnings)));
}

function createDisclosure(title, content) {
  return createElement('details', {}, createElement('summary', {}, title), content);
}

function createMissingNotice(severity, title, entries) {
  return entries.length > 0 && createNotice(severity, title, createTable(MISSING_COLUMNS, entries));
}

function renderTrace(container, trace) {
  const tree = buildSpanTree(trace.resourceSpans);
  document.title = `${tree.nodes[0]?.name ?? trace.trace_id} · Retrace`;
  setChildren(container,
    createSummary(trace, tree),
    trace.status === 'collecting' && createNotice('neutral', 'Spans are still being collected', 'This page updates by itself.'),
    createMissingNotice('error', 'Confirmed loss: these hosts are on the path of the request', trace.missing.filter((entry) => entry.confirmed)),
    createMissingNotice('warning', 'Unverified: these hosts may or may not have taken part', trace.missing.filter((entry) => !entry.confirmed)),
    tree.nodes.length > 0 && new Waterfall(tree).element);
}

function createTriggerPrompt(container, traceID) {
  const triggerTrace = async () => {
    try {
      await callAPI('triggers', { trace_id: traceID, name: 'manual' });
      await showTracePage(container, traceID);
    } catch (error) {
      setChildren(container, createNotice('error', 'The trigger failed', error.message), createTriggerPrompt(container, traceID));
    }
  };
  return createElement('section.card.prompt', {},
    createElement('h1', {}, 'This trace is not stored'),
    createElement('div.identifier', {}, traceID),
    createElement('p.muted', {}, 'No trigger was accepted for it, or retention expired it. The hosts may still hold the spans of a recent request.'),
    createElement('button.primary', { onclick: triggerTrace }, 'Trigger it now'));
}

export async function showTracePage(container, traceID) {
  let trace;
  try {
    trace = await callAPI(`traces/${traceID}`);
  } catch (error) {
    if (error.status !== 404) throw error;
    setChildren(container, createTriggerPrompt(container, traceID));
    return;
  }
  renderTrace(container, trace);
  while (trace.status === 'collecting') {
    await new Promise((resolve) => { setTimeout(resolve, POLL_INTERVAL_MS); });
    const previous = trace;
    trace = await callAPI(`traces/${traceID}`).catch(() => previous); // A failover must not remove the spans from the page.
    if (trace.revision !== previous.revision || trace.status !== previous.status) renderTrace(container, trace);
  }
}
