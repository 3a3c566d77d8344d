// Converts a trace into the depth-first list that the waterfall shows. It does not use the DOM. The rules for unusual
// times, parents and service names are those of package otlp.

import { addTimings, KIND_CLIENT, KIND_SERVER } from './critical-path.js';
import { formatAttribute } from './format.js';

const STATUS_ERROR = 2;
const GOLDEN_ANGLE_DEGREES = 137.5;

/** Returns zero if the span has no time. A Number cannot hold Unix nanoseconds exactly. @param {Span} span */
export function getStartUnixNano(span) {
  return BigInt(span.startTimeUnixNano ?? 0) || BigInt(span.endTimeUnixNano ?? 0);
}

/** Returns the first to start of the spans that have an error and no descendant with one. @param {SpanTree} tree */
export function findFailingNode({ nodes }) {
  const origins = new Set(nodes.filter((node) => node.hasError));
  const visited = new Set();
  for (const node of [...origins]) {
    for (let { parent } = node; parent && !visited.has(parent); { parent } = parent) {
      visited.add(parent);
      origins.delete(parent);
    }
  }
  return [...origins].sort((a, b) => a.start - b.start).at(0);
}

/** @template {Partial<TreeNode>} Fields @param {Fields} fields @returns {TreeNode & Fields} */
function createNode(fields) {
  return {
    key: '', name: '', service: '', host: '', hasError: false, scope: {}, resource: {}, parent: null, children: [], depth: 0, hue: 0,
    start: 0, duration: 0, selfDuration: 0, dependencies: [], criticalIntervals: [], ...fields,
  };
}

/** Returns the nodes in order of their start. @param {Trace} trace @returns {SpanNode[]} */
function createSpanNodes(trace) {
  const hosts = trace.span_hosts.flatMap(({ host, span_count: length }) => Array.from({ length }, () => host));
  let spanIndex = 0;
  const nodes = trace.resourceSpans.flatMap(({ resource = {}, scopeSpans = [] }) => {
    const service = formatAttribute(resource, 'service.name') || 'unknown_service';
    return scopeSpans.flatMap(({ scope = {}, spans = [] }) => spans.map((span) => createNode({
      span, scope, resource, service, host: hosts[spanIndex++], name: span.name ?? '',
      hasError: span.status?.code === STATUS_ERROR, startUnixNano: getStartUnixNano(span),
    })));
  }).sort((a, b) => Number(a.startUnixNano - b.startUnixNano));
  const timedNodes = nodes.filter((node) => node.startUnixNano);
  for (const node of timedNodes) {
    node.start = Number(node.startUnixNano - timedNodes[0].startUnixNano) / 1e6;
    node.duration = Math.max(0, Number(BigInt(node.span.endTimeUnixNano ?? 0) - node.startUnixNano) / 1e6);
  }
  return nodes;
}

/**
 * Chooses among spans with one ID, such as the attempts of a retry: the last that started no later than child.
 * @param {SpanNode} child @param {SpanNode[]} group @param {number} [kind]
 */
function selectParent(child, group = [], kind) {
  const candidates = kind ? group.filter((node) => node.span.kind === kind) : group;
  return candidates.findLast((node) => node.start <= child.start) ?? candidates.at(0);
}

/**
 * Sets key and parent. If a client and a server span share an ID, as in Zipkin, the server span is the child of the client
 * span and the parent of the ID's children.
 * @param {Map<string, SpanNode[]>} groupByID
 */
function linkSpans(groupByID) {
  for (const [id, group] of groupByID) {
    for (const [index, node] of group.entries()) {
      const { kind, parentSpanId = id } = node.span;
      const parents = parentSpanId === id ? [] : groupByID.get(parentSpanId);
      node.key = index === 0 ? id : `${id}.${index}`;
      node.parent = (kind === KIND_SERVER ? selectParent(node, group, KIND_CLIENT) : null)
        ?? selectParent(node, parents, KIND_SERVER) ?? selectParent(node, parents) ?? null;
    }
  }
}

/**
 * Links a node for each gap: above a span whose parent is absent, below a call with no callee, and otherwise below the
 * host's first span or at the top level.
 * @param {Missing[]} gaps @param {SpanNode[]} spanNodes @param {Map<string, SpanNode[]>} groupByID
 */
function createGapNodes(gaps, spanNodes, groupByID) {
  const nodesByHost = Map.groupBy(spanNodes, (node) => node.host);
  return gaps.map((gap) => {
    const anchor = (groupByID.get(gap.span_id ?? '') ?? nodesByHost.get(gap.host))?.[0] ?? null;
    /** @type {TreeNode} */
    const node = createNode({ gap, key: getGapKey(gap), host: gap.host, parent: anchor, start: anchor?.start ?? 0, duration: anchor?.duration ?? 0 });
    if (anchor && gap.reason === 'parent_not_found') [node.parent, anchor.parent] = [anchor.parent, node];
    return node;
  });
}

/**
 * Returns the entries that a record refers to. A trigger is such a record if its host has no span. The other hosts are only
 * unverified, and have no position in the request.
 * @param {Trace} trace
 */
export function listGaps({ gap, missing, triggers, hosts }) {
  /** @param {string} name */
  const isOriginWithoutSpans = (name) => triggers.some(({ host }) => host === name) && !hosts.some(({ host }) => host === name);
  return gap === 'none' ? [] : missing.filter((entry) => !entry.unverified || isOriginWithoutSpans(entry.host));
}

/** @param {Missing} gap */
export function getGapKey(gap) {
  return [gap.reason, gap.host, gap.span_id].filter(Boolean).join('.');
}

/**
 * Sets children and depth. It is iterative, so a chain of any length works, and it breaks each cycle of parents.
 * @param {TreeNode[]} nodes
 */
function orderDepthFirst(nodes) {
  const childrenByParent = Map.groupBy(nodes, (node) => node.parent);
  /** @type {Set<TreeNode>} */
  const ordered = new Set();
  for (const root of [...childrenByParent.get(null) ?? [], ...nodes]) {
    if (ordered.has(root)) continue;
    root.parent = null;
    for (let stack = [root], node = stack.pop(); node; node = stack.pop()) {
      ordered.add(node);
      node.depth = node.parent ? node.parent.depth + 1 : 0;
      node.children = (childrenByParent.get(node) ?? []).filter((child) => !ordered.has(child));
      for (const child of node.children.toReversed()) stack.push(child);
    }
  }
  return [...ordered];
}

/** @param {Trace} trace @returns {SpanTree} */
export function buildSpanTree(trace) {
  const spanNodes = createSpanNodes(trace);
  const groupByID = Map.groupBy(spanNodes, (node) => node.span.spanId);
  linkSpans(groupByID);
  const nodes = orderDepthFirst([...spanNodes, ...createGapNodes(listGaps(trace), spanNodes, groupByID)]);
  addTimings(nodes);
  const serviceGroups = [...Map.groupBy(spanNodes, (node) => node.service).values()];
  for (const [index, group] of serviceGroups.entries()) {
    // Hues near 25 degrees are red, which marks errors.
    for (const node of group) node.hue = 60 + ((245 + index * GOLDEN_ANGLE_DEGREES) % 360) * 0.8;
  }
  const duration = spanNodes.reduce((end, node) => Math.max(end, node.start + node.duration), 0);
  return { nodes, duration, spanCount: spanNodes.length, serviceCount: serviceGroups.length };
}
