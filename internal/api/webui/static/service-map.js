// The calls between services as a graph, with the callers on the left. Each service and call links to its traces.

import { createElement, createSVGElement } from './dom.js';
import { formatCount, formatShare } from './format.js';
import { formatServiceCondition } from './incident-state.js';

/** A larger graph cannot be read. The services nearest to the failures are kept, and each of them keeps its main callers. */
const MAX_SERVICE_COUNT = 20;
const MAX_CALLER_COUNT = 3;
const MAX_NAME_LENGTH = 21;
const [NODE_WIDTH, NODE_HEIGHT, COLUMN_WIDTH, ROW_HEIGHT] = [168, 42, 268, 56];

/** @typedef {import('./incident-state.js').IncidentView} IncidentView */

/** Returns the services and calls to show, the most relevant first. @param {Overview} overview */
function selectGraph({ calls, failing_services: failing }) {
  const sorted = calls.toSorted((a, b) => b.error_count - a.error_count || b.count - a.count);
  const allNames = new Set([...failing.slice(0, MAX_SERVICE_COUNT / 4).map(({ name = '' }) => name), ...sorted.flatMap(({ parent, child }) => [child, parent])]);
  const names = [...allNames].slice(0, MAX_SERVICE_COUNT);
  const callsByChild = Map.groupBy(sorted.filter(({ parent, child }) => names.includes(parent) && names.includes(child)), ({ child }) => child);
  return { names, serviceCount: allNames.size, calls: [...callsByChild.values()].flatMap((group) => group.slice(0, MAX_CALLER_COUNT)) };
}

/** Returns the services of each column, by their distance from one that nobody calls. A cycle starts at its first name. @param {string[]} names @param {Call[]} calls */
function arrangeColumns(names, calls) {
  /** @type {string[][]} */
  const columns = [];
  const remaining = new Set(names);
  while (remaining.size > 0) {
    const roots = [...remaining].filter((name) => !calls.some(({ child }) => child === name));
    let column = roots.length > 0 ? roots : [...remaining].slice(0, 1);
    for (let index = 0; column.length > 0; index++) {
      (columns[index] ??= []).push(...column);
      for (const name of column) remaining.delete(name);
      column = [...new Set(column.flatMap((name) => calls.filter(({ parent, child }) => parent === name && remaining.has(child)).map(({ child }) => child)))];
    }
  }
  return columns;
}

/** @param {IncidentView} view @param {Call} call @param {Map<string, number[]>} positions @param {number} maxCount */
function createEdge(view, { parent, child, count, error_count: errorCount }, positions, maxCount) {
  const [[parentX, parentY], [childX, childY]] = [positions.get(parent) ?? [], positions.get(child) ?? []];
  const [startX, startY, endY] = [parentX + NODE_WIDTH, parentY + NODE_HEIGHT / 2, childY + NODE_HEIGHT / 2];
  const bend = (COLUMN_WIDTH - NODE_WIDTH) / 2;
  const path = `M${startX},${startY} C${startX + bend},${startY} ${childX - bend},${endY} ${childX - 5},${endY}`;
  const query = `{ ${formatServiceCondition(parent)} } > { ${formatServiceCondition(child)}${errorCount > 0 ? ' && status = error' : ''} }`;
  const classNames = ['edge', errorCount > 0 && 'failed', childX <= parentX && 'backward'].filter(Boolean);
  return createSVGElement('a', { href: view.getSearchURL({}, query), class: classNames.join(' ') },
    createSVGElement('title', {}, `${parent} calls ${child}: ${formatCount(count)} calls, ${formatCount(errorCount)} failed`),
    createSVGElement('path', { d: path, class: 'hit-area' }),
    createSVGElement('path', { d: path, 'stroke-width': 1 + (3 * count) / maxCount }),
    createSVGElement('polygon', { points: `${childX},${endY} ${childX - 8},${endY - 5} ${childX - 8},${endY + 5}` }));
}

/** @param {IncidentView} view @param {Overview} overview @param {string} name @param {number[]} position */
function createNode(view, { calls, total, failing_services: failing }, name, [x, y]) {
  const originCount = failing.find((series) => series.name === name)?.count ?? 0;
  const received = calls.filter(({ child }) => child === name);
  const callCount = received.reduce((sum, { count }) => sum + count, 0);
  const errorCount = received.reduce((sum, call) => sum + call.error_count, 0);
  const receivedText = errorCount > 0 ? `${formatShare(errorCount / callCount)} of calls fail` : callCount > 0 && `${formatCount(callCount)} calls`;
  const caption = originCount > 0 ? `origin of ${formatShare(originCount / total.failed_count)} of failures` : receivedText;
  const href = originCount > 0 ? view.getSearchURL({ failing: name }) : view.getSearchURL({}, `{ ${formatServiceCondition(name)}${errorCount > 0 ? ' && status = error' : ''} }`);
  return createSVGElement('a', { href, class: originCount > 0 ? 'map-node failed' : 'map-node', transform: `translate(${x},${y})` },
    createSVGElement('title', {}, [name, receivedText].filter(Boolean).join(': ')),
    createSVGElement('rect', { width: NODE_WIDTH, height: NODE_HEIGHT, rx: 6 }),
    createSVGElement('text', { x: 10, y: caption ? 18 : 25, class: 'service-name' }, name.length > MAX_NAME_LENGTH ? `${name.slice(0, MAX_NAME_LENGTH - 1)}…` : name),
    createSVGElement('text', { x: 10, y: 33, class: 'caption' }, caption));
}

/** @param {IncidentView} view @param {Overview} overview */
export function createServiceMap(view, overview) {
  const { names, serviceCount, calls } = selectGraph(overview);
  if (names.length === 0) return createElement('p.empty', {}, 'No service calls another in these traces.');
  const columns = arrangeColumns(names, calls);
  const rowCount = Math.max(...columns.map((column) => column.length));
  const positions = new Map(columns.flatMap((column, index) =>
    column.map((name, row) => [name, [20 + index * COLUMN_WIDTH, 14 + (row + (rowCount - column.length) / 2) * ROW_HEIGHT]])));
  const [width, height] = [(columns.length - 1) * COLUMN_WIDTH + NODE_WIDTH + 40, rowCount * ROW_HEIGHT + 14];
  const maxCount = Math.max(...calls.map(({ count }) => count));
  const notes = [
    calls.length < overview.calls.length && `It shows ${formatCount(names.length)} of ${formatCount(serviceCount)} services and ${formatCount(calls.length)} of ${formatCount(overview.calls.length)} pairs, those with the most failed calls first.`,
    overview.calls_partial && 'The counts are estimates, and rare calls may be absent.',
  ].filter(Boolean);
  return [
    createElement('div.service-map', {}, createSVGElement('svg', { viewBox: `0 0 ${width} ${height}`, width, height },
      calls.toSorted((a, b) => a.error_count - b.error_count).map((call) => createEdge(view, call, positions, maxCount)),
      [...positions].map(([name, position]) => createNode(view, overview, name, position)))),
    notes.length > 0 && createElement('p.footnote', {}, notes.join(' ')),
  ];
}
