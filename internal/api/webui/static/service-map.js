// The calls between services as a graph, with the callers on the left. Each service and call links to its traces.

import { createElement, createSVGElement } from './dom.js';
import { formatCount, formatShare } from './format.js';
import { formatServiceCondition } from './incident-state.js';

/** A larger graph cannot be read. */
const [MAX_SERVICE_COUNT, MAX_CALL_COUNT, MAX_CALLER_COUNT, MAX_COLUMN_COUNT] = [20, 30, 6, 7];
const FULL_COLOR_ERROR_SHARE = 0.25;
const MAX_NAME_LENGTH = 21;
const [NODE_WIDTH, NODE_HEIGHT, COLUMN_WIDTH, ROW_HEIGHT] = [168, 42, 268, 56];

/** @typedef {import('./incident-state.js').IncidentView} IncidentView */

/** Returns the column of each service, to the right of all its callers, or null if there are too many, as with a cycle. @param {Call[]} calls */
function assignColumns(calls) {
  const columnByName = new Map(calls.flatMap(({ parent, child }) => [[parent, 0], [child, 0]]));
  for (let round = 0; round < MAX_COLUMN_COUNT; round++) {
    const previous = new Map(columnByName);
    for (const { parent, child } of calls) columnByName.set(child, Math.max(columnByName.get(child) ?? 0, (previous.get(parent) ?? 0) + 1));
    if ([...previous].every(([name, column]) => columnByName.get(name) === column)) return columnByName;
  }
  return null;
}

/** Takes the calls with the most errors first, and leaves out each that would exceed a limit. @param {Call[]} allCalls */
function selectGraph(allCalls) {
  /** @type {Call[]} */
  const calls = [];
  /** @type {Map<string, number>} */
  let columnByName = new Map();
  for (const call of allCalls.toSorted((a, b) => b.error_count - a.error_count || b.count - a.count)) {
    if (calls.length === MAX_CALL_COUNT) break;
    const extended = calls.filter(({ child }) => child === call.child).length < MAX_CALLER_COUNT && assignColumns([...calls, call]);
    if (extended && extended.size <= MAX_SERVICE_COUNT) {
      calls.push(call);
      columnByName = extended;
    }
  }
  const namesByColumn = Map.groupBy(columnByName.keys(), (name) => columnByName.get(name));
  return { calls, columns: Array.from({ length: namesByColumn.size }, (_, index) => namesByColumn.get(index) ?? []) };
}

/** @param {IncidentView} view @param {Call} call @param {Map<string, number[]>} positions @param {number} maxCount */
function createEdge(view, { parent, child, count, error_count: errorCount }, positions, maxCount) {
  const [[parentX, parentY], [childX, childY]] = [positions.get(parent) ?? [], positions.get(child) ?? []];
  const [startX, startY, endY] = [parentX + NODE_WIDTH, parentY + NODE_HEIGHT / 2, childY + NODE_HEIGHT / 2];
  const bend = (COLUMN_WIDTH - NODE_WIDTH) / 2;
  const path = `M${startX},${startY} C${startX + bend},${startY} ${childX - bend},${endY} ${childX - 5},${endY}`;
  const query = `{ ${formatServiceCondition(parent)} } > { ${formatServiceCondition(child)}${errorCount > 0 ? ' && status = error' : ''} }`;
  const opacity = errorCount > 0 ? 0.3 + 0.7 * Math.min(1, errorCount / count / FULL_COLOR_ERROR_SHARE) : 1;
  return createSVGElement('a', { href: view.getSearchURL({}, query), class: errorCount > 0 ? 'edge failed' : 'edge', opacity },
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
  const { calls, columns } = selectGraph(overview.calls);
  if (calls.length === 0) return createElement('p.empty', {}, 'No service calls another in these traces.');
  const rowCount = Math.max(...columns.map((column) => column.length));
  const positions = new Map(columns.flatMap((column, index) =>
    column.map((name, row) => [name, [20 + index * COLUMN_WIDTH, 14 + (row + (rowCount - column.length) / 2) * ROW_HEIGHT]])));
  const [width, height] = [(columns.length - 1) * COLUMN_WIDTH + NODE_WIDTH + 40, rowCount * ROW_HEIGHT + 14];
  const maxCount = Math.max(...calls.map(({ count }) => count));
  const notes = [
    calls.length < overview.calls.length && `It shows ${calls.length} of ${formatCount(overview.calls.length)} pairs of services: those with the most failed calls, without cycles.`,
    overview.calls_partial && 'The counts are estimates, and rare calls may be absent.',
  ].filter(Boolean);
  return [
    createElement('div.service-map', {}, createSVGElement('svg', { viewBox: `0 0 ${width} ${height}`, width },
      calls.toSorted((a, b) => a.error_count - b.error_count).map((call) => createEdge(view, call, positions, maxCount)),
      [...positions].map(([name, position]) => createNode(view, overview, name, position)))),
    notes.length > 0 && createElement('p.footnote', {}, notes.join(' ')),
  ];
}
