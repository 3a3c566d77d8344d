// The panel that shows every field of the selected span, or explains the selected gap.

import { createNotice, createTextWithCode } from './components.js';
import { getCriticalDuration } from './critical-path.js';
import { createElement } from './dom.js';
import { formatAttribute, formatDuration, formatValue } from './format.js';
import { explainReason } from './reasons.js';
import { getStartUnixNano } from './span-tree.js';

const KIND_NAMES = ['unspecified', 'internal', 'server', 'client', 'producer', 'consumer'];

/** Text with several lines, such as a stack trace, gets the whole width. @param {[name: Child, value: Child][]} entries */
function createFieldList(entries) {
  return createElement('dl.fields', {}, entries.filter(([, value]) => value !== undefined).map(([name, value]) => [
    createElement('dt', {}, name), createElement(typeof value === 'string' && value.includes('\n') ? 'dd.multiline' : 'dd', {}, value),
  ]));
}

/** @param {Attribute[]} attributes */
function createAttributeList(attributes = []) {
  return createFieldList(attributes.map(({ key, value }) => [key, formatValue(value)]));
}

/** @template Item @param {string} title @param {Item[] | undefined} items @param {(items: Item[]) => Child} render */
function createGroup(title, items = [], render) {
  return items.length > 0 && [createElement('h3', {}, title), render(items)];
}

/** @param {Span} span @param {SpanEvent} event */
function createEvent(span, event) {
  const [start, time] = [getStartUnixNano(span), BigInt(event.timeUnixNano ?? 0)];
  const offset = start > 0 && time > 0 && createElement('span.muted', {}, ` after ${formatDuration(Number(time - start) / 1e6)}`);
  return [createElement('h4', {}, event.name, offset), createAttributeList(event.attributes)];
}

/** @param {SpanLink} link */
function createLink({ traceId = '', spanId = '', attributes }) {
  const anchor = createElement('a', { href: `/traces/${encodeURIComponent(traceId)}?${new URLSearchParams({ span: spanId })}` }, traceId);
  return [createFieldList([['Trace', anchor], ['Span', spanId]]), createAttributeList(attributes)];
}

/** @param {Span} span */
function createErrorBox(span) {
  const exceptions = [span, ...span.events ?? []].map((owner) =>
    [formatAttribute(owner, 'exception.type'), formatAttribute(owner, 'exception.message')].filter(Boolean).join(': '));
  const messages = [...new Set([span.status?.message, ...exceptions])].filter(Boolean);
  if (messages.length === 0) messages.push(formatAttribute(span, 'error.type') || 'The span has no error message.');
  return createNotice('error', 'Error', messages.map((message) => createElement('p', {}, message)));
}

/** @param {TreeNode} node @param {Span} span */
function createSpanBody(node, span) {
  return [
    node.hasError && createErrorBox(span),
    createFieldList([
      ['Service', node.service], ['Host', node.host], ['Kind', KIND_NAMES[span.kind ?? 0]],
      ['Start', getStartUnixNano(span) ? formatDuration(node.start) : 'not set'], ['Duration', formatDuration(node.duration)],
      ['Own time', formatDuration(node.selfDuration)], ['On the critical path', formatDuration(getCriticalDuration(node))],
      ['Span ID', span.spanId], ['Parent ID', span.parentSpanId], ['Trace state', span.traceState],
      ['Scope', node.scope.name], ['Scope version', node.scope.version],
      ['Dropped attributes', span.droppedAttributesCount], ['Dropped events', span.droppedEventsCount], ['Dropped links', span.droppedLinksCount],
    ]),
    createGroup('Attributes', span.attributes, createAttributeList),
    createGroup('Events', span.events, (events) => events.map((event) => createEvent(span, event))),
    createGroup('Links', span.links, (links) => links.map(createLink)),
    createGroup('Scope attributes', node.scope.attributes, createAttributeList),
    createGroup('Resource', node.resource.attributes, createAttributeList),
  ];
}

/** @param {Missing} gap */
function createGapBody(gap) {
  const { meaning, remedy } = explainReason(gap.reason);
  return [
    createNotice(gap.confirmed ? 'error' : 'warning', meaning, createTextWithCode(remedy)),
    createFieldList([['Host', gap.host], ['Reason', gap.reason], ['Destination', gap.destination], ['Span ID', gap.span_id], ['Detail', gap.detail]]),
  ];
}

/** @param {Missing} gap */
export function getGapTitle(gap) {
  return gap.confirmed ? 'Confirmed loss' : 'Suspected gap';
}

/** @param {TreeNode} node @param {{onZoom: () => void, onTrigger: () => void, onClose: () => void}} handlers */
export function createDetails(node, { onZoom, onTrigger, onClose }) {
  const { span, gap } = node;
  return [
    createElement('header', {}, createElement('h2', {}, gap ? getGapTitle(gap) : node.name),
      gap ? createElement('button', { onclick: onTrigger }, 'Trigger again') : createElement('button', { onclick: onZoom }, 'Zoom'),
      createElement('button', { onclick: onClose, ariaLabel: 'Close' }, '×')),
    createElement('div.details-body', {}, span && createSpanBody(node, span), gap && createGapBody(gap)),
  ];
}
