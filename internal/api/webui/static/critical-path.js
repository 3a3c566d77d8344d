// Where the time of a request went: each span's own time, and the chain of work that the root span waited for.

export const KIND_SERVER = 2;
export const KIND_CLIENT = 3;
const KIND_CONSUMER = 5;
// The fraction of its duration by which an awaited span may end after its ancestor. Between hosts, that includes clock skew.
const MAX_LOCAL_OVERRUN = 0.1;
const MAX_REMOTE_OVERRUN = 0.5;

/** @typedef {{node: TreeNode, start: number, end: number}} PathSegment */

/** @param {Interval} interval */
function getEnd({ start, duration }) {
  return start + duration;
}

/** @param {TreeNode} node @param {TreeNode} ancestor */
function endsWithinAncestor(node, ancestor) {
  const mayBeSkewed = node.host !== ancestor.host && node.duration <= ancestor.duration;
  return getEnd(node) - getEnd(ancestor) <= node.duration * (mayBeSkewed ? MAX_REMOTE_OVERRUN : MAX_LOCAL_OVERRUN);
}

/** @param {TreeNode} node */
function isCallee({ span, parent }) {
  return span?.kind === KIND_SERVER && parent?.span?.kind === KIND_CLIENT;
}

/**
 * Groups spans by the span that may have waited for them: the nearest ancestor that they do not outlive. A client waits for
 * its server, if only until a timeout. No span waits for a consumer, or for a server's work that outlives the call.
 * @param {TreeNode[]} spanNodes Parents precede their children.
 */
function groupByWaiter(spanNodes) {
  /** @type {Map<TreeNode, TreeNode | null | undefined>} */
  const waiterByNode = new Map();
  for (const node of spanNodes) {
    /** @type {TreeNode | null | undefined} */
    let waiter = node.parent?.span && node.span?.kind !== KIND_CONSUMER ? node.parent : null;
    while (waiter && !isCallee(node) && !endsWithinAncestor(node, waiter)) {
      const next = waiterByNode.get(waiter);
      waiter = next && isCallee(waiter) && !endsWithinAncestor(node, next) ? null : next;
    }
    waiterByNode.set(node, waiter);
  }
  return Map.groupBy(spanNodes, (node) => waiterByNode.get(node));
}

/** @param {TreeNode} node */
function computeSelfDuration(node) {
  let [selfDuration, coveredUntil] = [0, node.start];
  for (const child of [...node.children.filter(({ span }) => span), ...node.dependencies].sort((a, b) => a.start - b.start)) {
    selfDuration += Math.max(0, Math.min(child.start, getEnd(node)) - coveredUntil);
    coveredUntil = Math.max(coveredUntil, getEnd(child));
  }
  return selfDuration + Math.max(0, getEnd(node) - coveredUntil);
}

/**
 * Returns the dependencies that a span waited for within start and end, last first. Each is the one that ended closest to the start
 * of its successor. A late end of a span or clock skew may make the two overlap, but by less than half of the earlier one.
 * @param {PathSegment} parent
 */
function listAwaitedChildren({ node: { dependencies }, start, end }) {
  const earlier = dependencies.map((node) => ({ node, start: Math.max(node.start, start), end: Math.min(getEnd(node), end) }))
    .filter((child) => child.start < child.end).sort((a, b) => a.end - b.end || b.start - a.start);
  /** @type {PathSegment[][]} */
  const [overlapping, awaited] = [[], []];
  for (let time = end; ;) {
    for (const child of earlier.splice(earlier.findLastIndex((other) => other.end <= time) + 1).reverse()) overlapping.push(child);
    overlapping.length = overlapping.findLastIndex((child) => time - child.start > child.end - time) + 1;
    const isOverlapCloser = (overlapping.at(-1)?.end ?? Infinity) - time < time - (earlier.at(-1)?.end ?? -Infinity);
    const child = (isOverlapCloser ? overlapping : earlier).pop();
    if (!child) return awaited;
    awaited.push({ ...child, end: Math.min(child.end, time) });
    time = child.start;
  }
}

/** Each child counts only within its parent's interval, because the clocks of two hosts differ. @param {TreeNode} root */
function markCriticalPath(root) {
  const segments = [{ node: root, start: root.start, end: getEnd(root) }];
  for (const segment of segments) {
    const { node, start } = segment;
    let time = segment.end;
    for (const child of listAwaitedChildren(segment)) {
      if (child.end < time) node.criticalIntervals.push({ start: child.end, duration: time - child.end });
      segments.push(child);
      time = child.start;
    }
    if (start < time) node.criticalIntervals.push({ start, duration: time - start });
  }
}

/** A span with no parent ID outranks one whose parent is absent, and among either a consumer is last. @param {TreeNode} node */
function getRootPriority({ span }) {
  const hasParentID = /[^0]/.test(span?.parentSpanId ?? '') && span?.parentSpanId !== span?.spanId;
  return (hasParentID ? 0 : 2) + (span?.kind === KIND_CONSUMER ? 0 : 1);
}

/** Sets dependencies, selfDuration and criticalIntervals. @param {TreeNode[]} nodes In depth-first order. */
export function addTimings(nodes) {
  const spanNodes = nodes.filter(({ span }) => span);
  const nodesByWaiter = groupByWaiter(spanNodes);
  for (const node of spanNodes) {
    node.dependencies = nodesByWaiter.get(node) ?? [];
    node.selfDuration = computeSelfDuration(node);
  }
  const [root] = spanNodes.filter(({ parent }) => !parent?.span).sort((a, b) => getRootPriority(b) - getRootPriority(a) || b.duration - a.duration);
  if (root) markCriticalPath(root);
}

/** @param {TreeNode} node */
export function getCriticalDuration(node) {
  return node.criticalIntervals.reduce((sum, { duration }) => sum + duration, 0);
}
