// The panel that shows every field of the selected span.

import { createElement, createNotice } from './dom.js';
import { formatDuration } from './format.js';
import { formatValue, getElapsedMilliseconds } from './span-tree.js';

const KIND_NAMES = ['unspecified', 'internal', 'server', 'client', 'producer', 'consumer'];

/** Each entry is [name, value]. An undefined value omits the entry. */
function createFieldList(entries) {
  return createElement('dl.fields', {}, entries.filter(([, value]) => value !== undefined)
    .map(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
}

function createAttributeList(attributes = []) {
  return createFieldList(attributes.map(({ key, value }) => [key, formatValue(value)]));
}

function createGroup(title, items, render) {
  return items?.length > 0 && [createElement('h3', {}, title), render(items)];
}

function createEvent(span, event) {
  const offset = formatDuration(getElapsedMilliseconds(span.startTimeUnixNano, event.timeUnixNano));
  return [createElement('h4', {}, event.name, createElement('span.muted', {}, ` after ${offset}`)), createAttributeList(event.attributes)];
}

function createLink(link) {
  const anchor = createElement('a', { href: `/traces/${encodeURIComponent(link.traceId)}` }, link.traceId);
  return [createFieldList([['Trace', anchor], ['Span', link.spanId]]), createAttributeList(link.attributes)];
}

export function createSpanDetails(node, { onZoom, onClose }) {
  const { span, scope, resource } = node;
  return [
    createElement('header', {}, createElement('h2', {}, node.name),
      createElement('button', { onclick: onZoom }, 'Zoom'), createElement('button', { onclick: onClose, ariaLabel: 'Close' }, '×')),
    createElement('div.details-body', {},
      node.hasError && createNotice('error', 'Error', span.status.message),
      createFieldList([
        ['Service', node.service], ['Kind', KIND_NAMES[span.kind ?? 0]], ['Start', formatDuration(node.start)],
        ['Duration', formatDuration(node.duration)], ['Span ID', span.spanId], ['Parent ID', span.parentSpanId],
        ['Trace state', span.traceState], ['Scope', scope.name], ['Scope version', scope.version],
        ['Dropped attributes', span.droppedAttributesCount], ['Dropped events', span.droppedEventsCount], ['Dropped links', span.droppedLinksCount],
      ]),
      createGroup('Attributes', span.attributes, createAttributeList),
      createGroup('Events', span.events, (events) => events.map((event) => createEvent(span, event))),
      createGroup('Links', span.links, (links) => links.map(createLink)),
      createGroup('Scope attributes', scope.attributes, createAttributeList),
      createGroup('Resource', resource.attributes, createAttributeList)),
  ];
}
