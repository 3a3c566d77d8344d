// Selects the rows of the waterfall.

import { formatValue } from './format.js';

/** Returns one entry for each attribute, or for each element of an array. @param {TreeNode} node */
function listAttributes({ span, scope, resource }) {
  return [span, scope, resource, ...span?.events ?? [], ...span?.links ?? []].flatMap((owner) => owner?.attributes ?? [])
    .flatMap(({ key = '', value }) => (value?.arrayValue?.values ?? [value]).map((element) => ({
      key, value: formatValue(element), doubleValue: element?.doubleValue,
    })));
}

/** @param {TreeNode} node */
function getSearchText(node) {
  const { span, scope, gap } = node;
  const { events = [], links = [] } = span ?? {};
  node.searchText ??= [
    node.service, node.name, node.host, span?.spanId, span?.status?.message, scope.name, gap?.reason, gap?.destination,
    events.map((event) => event.name), links.map((link) => link.traceId), listAttributes(node).flatMap(({ key, value }) => [key, value]),
  ].flat().join('\n').toLowerCase();
  return node.searchText;
}

/** Removes the space and then one pair of double quotes around text, as the API's search does. @param {string} text */
function unquoteValue(text) {
  return text.trim().replace(/^"(.*)"$/s, '$1');
}

/**
 * If text is KEY=VALUE and some node has the attribute KEY, its whole value must equal VALUE. KEY= matches any value.
 * Other text, such as a part of a query string, matches as a substring in either case.
 * @param {TreeNode[]} nodes @param {string} text
 */
function findTextMatches(nodes, text) {
  /** @param {string} substring */
  const findSubstring = (substring) => nodes.filter((node) => substring === '' || getSearchText(node).includes(substring.toLowerCase()));
  const [, keyText, valueText] = /^([^=]+)=(.*)$/s.exec(text) ?? [];
  if (keyText) {
    const [key, value] = [keyText, valueText].map(unquoteValue);
    const candidates = findSubstring(key).map((node) => ({ node, attributes: listAttributes(node).filter((attribute) => attribute.key === key) }));
    if (candidates.some(({ attributes }) => attributes.length > 0)) {
      const number = value.trim() === '' ? NaN : Number(value); // The API's search writes 1e-7 as 0.0000001.
      return candidates.filter(({ attributes }) => attributes.some((attribute) =>
        valueText === '' || attribute.value === value || Object.is(attribute.doubleValue, number))).map(({ node }) => node);
    }
  }
  return findSubstring(unquoteValue(text));
}

/**
 * Returns the nodes that match, and the rows to show. In the view "slowest" those are the matches in descending order of
 * their own time, and otherwise the matches with their ancestors.
 * @param {TreeNode[]} nodes
 * @param {{view: string, text: string, onlyErrors: boolean}} filter
 */
export function filterNodes(nodes, { view, text, onlyErrors }) {
  const matches = new Set(findTextMatches(nodes, text)
    .filter((node) => (!onlyErrors || node.hasError) && (view !== 'critical' || node.criticalIntervals.length > 0)));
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
