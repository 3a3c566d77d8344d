// Where the time of a request went: each span's own time, and the chain of work that the root span waited for.

const KIND_CONSUMER = 5;

/** @typedef {{node: TreeNode, start: number, end: number}} PathSegment */

/** @param {Interval} interval */
function getEnd({ start, duration }) {
  return start + duration;
}

/** @param {TreeNode} node */
function computeSelfDuration(node) {
  let [selfDuration, coveredUntil] = [0, node.start];
  for (const child of node.children.filter(({ span }) => span)) {
    selfDuration += Math.max(0, Math.min(child.start, getEnd(node)) - coveredUntil);
    coveredUntil = Math.max(coveredUntil, getEnd(child));
  }
  return selfDuration + Math.max(0, getEnd(node) - coveredUntil);
}

/**
 * Returns the children that a span waited for within start and end, last first. Each is the one that ended closest to the start
 * of its successor. A late end of a span or clock skew may make the two overlap, but by less than half of the earlier one.
 * No span waits for the consumer of its message.
 * @param {PathSegment} parent
 */
function listAwaitedChildren({ node: { children }, start, end }) {
  const earlier = children.filter(({ span }) => span && span.kind !== KIND_CONSUMER)
    .map((node) => ({ node, start: Math.max(node.start, start), end: Math.min(getEnd(node), end) }))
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

/** Sets selfDuration and criticalIntervals. @param {TreeNode[]} nodes Each has its child spans in order of their start. */
export function addTimings(nodes) {
  const spanNodes = nodes.filter(({ span }) => span);
  for (const node of spanNodes) node.selfDuration = computeSelfDuration(node);
  const [longestRoot] = spanNodes.filter(({ parent }) => !parent?.span).sort((a, b) => b.duration - a.duration);
  if (longestRoot) markCriticalPath(longestRoot);
}

/** @param {TreeNode} node */
export function getCriticalDuration(node) {
  return node.criticalIntervals.reduce((sum, { duration }) => sum + duration, 0);
}
