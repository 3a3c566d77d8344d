// Selects the rows of the waterfall.

import { formatValue } from './format.js';

/** @param {TreeNode} node */
function getSearchText(node) {
  const { span, scope, resource, gap } = node;
  const { events = [], links = [] } = span ?? {};
  node.searchText ??= [
    node.service, node.name, node.host, span?.spanId, span?.status?.message, scope.name, gap?.reason, gap?.destination,
    events.map((event) => event.name), links.map((link) => link.traceId),
    [span, scope, resource, ...events, ...links].flatMap((owner) => owner?.attributes ?? []).flatMap(({ key, value }) =>
      (value?.arrayValue?.values ?? [value]).map((element) => `${key}=${formatValue(element)}`)),
  ].flat().join('\n').toLowerCase();
  return node.searchText;
}

/**
 * Returns the nodes that match, and the rows to show. In the view "slowest" those are the matches in descending order of
 * their own time, and otherwise the matches with their ancestors.
 * @param {TreeNode[]} nodes
 * @param {{view: string, text: string, onlyErrors: boolean}} filter
 */
export function filterNodes(nodes, { view, text, onlyErrors }) {
  const matches = new Set(nodes.filter((node) => (!onlyErrors || node.hasError) && (view !== 'critical' || node.criticalIntervals.length > 0)
    && (text === '' || getSearchText(node).includes(text.toLowerCase()))));
  if (view === 'slowest') return { matches, rows: [...matches].filter(({ span }) => span).sort((a, b) => b.selfDuration - a.selfDuration) };
  const included = new Set(matches);
  for (const node of included) if (node.parent) included.add(node.parent);
  return { matches, rows: nodes.filter((node) => included.has(node)) };
}

/** Omits the descendants of collapsed nodes. @param {TreeNode[]} nodes @param {Set<string>} collapsedKeys */
export function listExpandedNodes(nodes, collapsedKeys) {
  let collapsedDepth = Infinity;
  return nodes.filter((node) => {
    if (node.depth > collapsedDepth) return false;
    collapsedDepth = collapsedKeys.has(node.key) ? node.depth : Infinity;
    return true;
  });
}
