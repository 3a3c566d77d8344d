// Converts OTLP/JSON into the depth-first list that the waterfall shows. It does not use the DOM.

const KIND_SERVER = 2;
const KIND_CLIENT = 3;
const STATUS_ERROR = 2;
const GOLDEN_ANGLE_DEGREES = 137.5;

/** Returns the text of an OTLP AnyValue. */
export function formatValue(value = {}) {
  if (value.arrayValue) return `[${(value.arrayValue.values ?? []).map(formatValue).join(', ')}]`;
  if (value.kvlistValue) return `{${(value.kvlistValue.values ?? []).map((entry) => `${entry.key}: ${formatValue(entry.value)}`).join(', ')}}`;
  return String(Object.values(value)[0] ?? '');
}

/** Subtracts before it converts, because a Number cannot hold Unix nanoseconds exactly. */
export function getElapsedMilliseconds(fromUnixNano = 0, toUnixNano = 0) {
  return Number(BigInt(toUnixNano) - BigInt(fromUnixNano)) / 1e6;
}

function createNodes(resourceSpans) {
  return resourceSpans.flatMap(({ resource = {}, scopeSpans = [] }) => {
    const service = formatValue(resource.attributes?.find(({ key }) => key === 'service.name')?.value) || 'unknown service';
    return scopeSpans.flatMap(({ scope = {}, spans = [] }) => spans.map((span) => ({
      span, scope, resource, service,
      name: span.name ?? '',
      startUnixNano: BigInt(span.startTimeUnixNano ?? 0),
      duration: Math.max(0, getElapsedMilliseconds(span.startTimeUnixNano, span.endTimeUnixNano)),
      hasError: span.status?.code === STATUS_ERROR,
      children: [],
    })));
  });
}

/** If a client and a server span share an ID, the server span is the client span's child and the ID's children's parent. */
function linkNodes(nodes) {
  const nodeByID = new Map();
  const clientByID = new Map();
  for (const node of nodes.filter(({ span }) => span.spanId)) {
    if (node.span.kind === KIND_CLIENT) clientByID.set(node.span.spanId, node);
    if (node.span.kind === KIND_SERVER || !nodeByID.has(node.span.spanId)) nodeByID.set(node.span.spanId, node);
  }
  const roots = [];
  for (const node of nodes) {
    const parent = (node.span.kind === KIND_SERVER && clientByID.get(node.span.spanId)) || nodeByID.get(node.span.parentSpanId);
    (parent?.children ?? roots).push(node);
  }
  return roots;
}

/** Sets parent and depth. It is iterative, so a chain of any length works, and it lists spans in a parent cycle too. */
function orderDepthFirst(nodes) {
  const ordered = [];
  const stack = [...linkNodes(nodes), ...nodes].reverse().map((node) => [node, null]);
  while (stack.length > 0) {
    const [node, parent] = stack.pop();
    if (node.depth !== undefined) continue;
    ordered.push(Object.assign(node, { parent, depth: parent ? parent.depth + 1 : 0 }));
    for (const child of node.children.toReversed()) stack.push([child, node]);
  }
  return ordered;
}

/** Returns {nodes, duration, serviceCount}. The start and duration of a node are milliseconds from the earliest start. */
export function buildSpanTree(resourceSpans) {
  const nodes = createNodes(resourceSpans).sort((a, b) => Number(a.startUnixNano - b.startUnixNano));
  const hueByService = new Map();
  let duration = 0;
  for (const node of nodes) {
    // Hues near 25 degrees are red, which marks errors.
    if (!hueByService.has(node.service)) hueByService.set(node.service, 60 + ((245 + hueByService.size * GOLDEN_ANGLE_DEGREES) % 360) * 0.8);
    node.hue = hueByService.get(node.service);
    node.start = getElapsedMilliseconds(nodes[0].startUnixNano, node.startUnixNano);
    duration = Math.max(duration, node.start + node.duration);
  }
  return { nodes: orderDepthFirst(nodes), duration, serviceCount: hueByService.size };
}

function getSearchText(node) {
  node.searchText ??= [node.service, node.name, node.span.spanId, ...(node.span.attributes ?? []).map(({ key, value }) => `${key}=${formatValue(value)}`)]
    .join('\n').toLowerCase();
  return node.searchText;
}

/** Returns the nodes that match the filter, with their ancestors, and sets isMatch. */
export function filterNodes(nodes, text, onlyErrors) {
  const included = new Set();
  for (const node of nodes.toReversed()) {
    node.isMatch = (!onlyErrors || node.hasError) && (text === '' || getSearchText(node).includes(text.toLowerCase()));
    if (node.isMatch || included.has(node)) included.add(node).add(node.parent);
  }
  return nodes.filter((node) => included.has(node));
}

/** Omits the descendants of collapsed nodes. */
export function listExpandedNodes(nodes) {
  let collapsedDepth = Infinity;
  return nodes.filter((node) => {
    if (node.depth > collapsedDepth) return false;
    collapsedDepth = node.isCollapsed ? node.depth : Infinity;
    return true;
  });
}
