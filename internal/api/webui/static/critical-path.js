// Where the time of a request went: each span's own time, and the chain of work that the root span waited for.

const KIND_CONSUMER = 5;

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
 * Walks back from the end of root. At each time it follows the child that ended last, within its parent's interval, because
 * the clocks of two hosts differ. No span waits for the consumer of its message.
 * @param {TreeNode} root
 */
function markCriticalPath(root) {
  const tasks = [{ node: root, start: root.start, end: getEnd(root) }];
  for (const { node, start, end } of tasks) {
    let time = end;
    const children = node.children.filter(({ span }) => span && span.kind !== KIND_CONSUMER).sort((a, b) => getEnd(b) - getEnd(a));
    for (const child of children) {
      const task = { node: child, start: Math.max(child.start, start), end: Math.min(getEnd(child), end) };
      if (task.end > time || task.end <= task.start) continue; // It ran beside a later child, or outside its parent.
      if (task.end < time) node.criticalIntervals.push({ start: task.end, duration: time - task.end });
      tasks.push(task);
      time = task.start;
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
