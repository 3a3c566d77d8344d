// The waterfall. Rows have a fixed height, and only those in the viewport exist in the DOM. The view, the filter, the zoom
// and the selection are in the URL. They, the collapsed rows and the scroll position outlast a new revision.

import { createSelect } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { formatCount, formatDuration } from './format.js';
import { createDetails } from './span-details.js';
import { filterNodes, listExpandedNodes } from './span-filter.js';
import { createAxisLabels, createRowCells } from './waterfall-row.js';

const ROW_HEIGHT_PIXELS = 26;
const INDENT_PIXELS = 12;
/** The share of the waterfall's width that indentation may take. */
const MAX_INDENT_FRACTION = 0.15;
/** Browsers limit the rate of history.replaceState. */
const URL_UPDATE_DELAY_MS = 150;
const VIEW_LABELS = { '': 'All spans', critical: 'Critical path', slowest: 'Slowest spans' };

export class Waterfall {
  #onTrigger;
  #parameters = new URLSearchParams(location.search);
  #urlTimer = 0;
  /** @type {SpanTree} */
  #tree = { nodes: [], duration: 0, spanCount: 0, serviceCount: 0 };
  /** @type {Map<string | null, TreeNode>} */
  #nodeByKey = new Map();
  /** @type {Set<string>} */
  #collapsedKeys = new Set();
  /** @type {Set<TreeNode>} */
  #matches = new Set();
  /** @type {TreeNode[]} */
  #rows = [];
  #viewSelect = createSelect({ ariaLabel: 'View' }, VIEW_LABELS, this.#parameters.get('view'));
  #filterInput = createElement('input', { type: 'search', placeholder: 'Filter: text or key=value', ariaLabel: 'Filter spans', value: this.#parameters.get('filter') });
  #errorsCheckbox = createElement('input', { type: 'checkbox', checked: this.#parameters.has('errors') });
  #countLabel = createElement('span.muted.span-count');
  #resetButton = createElement('button', { onclick: () => this.#setParameters({ zoom: '' }) }, 'Reset zoom');
  #axis = createElement('div.timeline');
  #rowContainer = createElement('div');
  #viewport = createElement('div.viewport', { tabIndex: 0, role: 'tree', ariaLabel: 'Spans' }, this.#rowContainer);
  #details = createElement('aside.card.details');
  /** @type {string | undefined} */
  #detailsKey;

  /** @param {() => void} onTrigger */
  constructor(onTrigger) {
    this.#onTrigger = onTrigger;
    const toolbar = createElement('header', { oninput: () => this.#applyFilter() },
      this.#viewSelect, this.#filterInput, createElement('label.checkbox', {}, this.#errorsCheckbox, 'Errors only'), this.#countLabel, this.#resetButton);
    const axisRow = createElement('div.row.axis', {},
      createElement('div.span-label', {}, 'Service and span (dark line: critical path)'), createElement('div.host', {}, 'Host'), this.#axis);
    this.element = createElement('div.trace-body', { hidden: true, style: { '--row-height': `${ROW_HEIGHT_PIXELS}px` } },
      createElement('section.card.waterfall', {}, toolbar, axisRow, this.#viewport), this.#details);
    this.#viewport.addEventListener('scroll', () => this.#renderRows());
    this.#viewport.addEventListener('keydown', (event) => this.#handleKey(event));
    new ResizeObserver(() => this.#renderRows()).observe(this.#viewport);
  }

  get #selectedNode() {
    return this.#nodeByKey.get(this.#parameters.get('span'));
  }

  get #isTreeView() {
    return this.#viewSelect.value !== 'slowest';
  }

  /** @returns {Interval} */
  get #timeRange() {
    const node = this.#nodeByKey.get(this.#parameters.get('zoom'));
    return { start: node?.start ?? 0, duration: (node ?? this.#tree).duration || 0.001 };
  }

  /** @param {SpanTree} tree */
  setTree(tree) {
    const hadSelection = Boolean(this.#selectedNode);
    this.#tree = tree;
    this.#nodeByKey = new Map(tree.nodes.map((node) => [node.key, node]));
    this.element.hidden = tree.nodes.length === 0;
    this.#updateRows();
    if (!hadSelection) this.#revealSelection();
  }

  /** Selects a node, and clears whatever hides it. @param {string} key */
  showNode(key) {
    if (!this.#rows.some((node) => node.key === key)) {
      [this.#viewSelect.value, this.#filterInput.value, this.#errorsCheckbox.checked] = ['', '', false];
      this.#applyFilter();
    }
    this.#setParameters({ span: key });
    this.#revealSelection();
    this.#viewport.focus();
  }

  /** @param {Record<string, string>} values An empty value removes its parameter. */
  #setParameters(values) {
    this.#parameters = new URLSearchParams(Object.entries({ ...Object.fromEntries(this.#parameters), ...values }).filter(([, value]) => value));
    const url = Object.assign(new URL(location.href), { search: String(this.#parameters) });
    clearTimeout(this.#urlTimer);
    this.#urlTimer = setTimeout(() => history.replaceState(null, '', url), URL_UPDATE_DELAY_MS);
    this.#renderView();
  }

  #applyFilter() {
    this.#collapsedKeys.clear();
    this.#viewport.scrollTop = 0;
    this.#updateRows();
    this.#setParameters({ view: this.#viewSelect.value, filter: this.#filterInput.value, errors: this.#errorsCheckbox.checked ? 'true' : '' });
    if (this.#isTreeView) this.#revealSelection();
  }

  #updateRows() {
    const filter = { view: this.#viewSelect.value, text: this.#filterInput.value.trim(), onlyErrors: this.#errorsCheckbox.checked };
    const { matches, rows } = filterNodes(this.#tree.nodes, filter);
    [this.#matches, this.#rows] = [matches, listExpandedNodes(rows, this.#collapsedKeys)];
    this.#countLabel.textContent = `${formatCount([...matches].filter(({ span }) => span).length)} of ${formatCount(this.#tree.spanCount)} spans`;
    this.#renderView();
  }

  /** @param {TreeNode | undefined} node @param {boolean} isCollapsed */
  #setCollapsed(node, isCollapsed) {
    if (!node || !this.#isTreeView) return;
    if (isCollapsed) this.#collapsedKeys.add(node.key);
    else this.#collapsedKeys.delete(node.key);
    this.#updateRows();
  }

  #findSelectedIndex() {
    return this.#selectedNode ? this.#rows.indexOf(this.#selectedNode) : -1;
  }

  #revealSelection() {
    const top = this.#findSelectedIndex() * ROW_HEIGHT_PIXELS;
    if (top >= 0) this.#viewport.scrollTop = Math.min(top, Math.max(this.#viewport.scrollTop, top + 3 * ROW_HEIGHT_PIXELS - this.#viewport.clientHeight));
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    if (event.altKey || event.metaKey || this.#rows.length === 0) return;
    const pageRowCount = Math.floor(this.#viewport.clientHeight / ROW_HEIGHT_PIXELS);
    const rowOffset = { ArrowDown: 1, ArrowUp: -1, PageDown: pageRowCount, PageUp: -pageRowCount, End: Infinity, Home: -Infinity }[event.key];
    if (rowOffset) this.showNode(this.#rows[Math.max(0, Math.min(this.#findSelectedIndex() + rowOffset, this.#rows.length - 1))].key);
    else if (event.key === 'ArrowLeft' || event.key === 'ArrowRight') this.#setCollapsed(this.#selectedNode, event.key === 'ArrowLeft');
    else if (event.key === 'Escape') this.#setParameters({ span: '' });
    else return;
    event.preventDefault();
  }

  #renderView() {
    const node = this.#selectedNode;
    this.#details.hidden = !node;
    updateChildren(this.#details, node && createDetails(node, {
      onZoom: () => this.#setParameters({ zoom: node.key }), onClose: () => this.#setParameters({ span: '' }), onTrigger: this.#onTrigger,
    }));
    if (this.#detailsKey !== node?.key) this.#details.lastElementChild?.scrollTo(0, 0);
    this.#detailsKey = node?.key;
    this.#resetButton.hidden = !this.#parameters.has('zoom');
    updateChildren(this.#axis, createAxisLabels(this.#timeRange));
    this.#viewport.setAttribute('aria-activedescendant', node ? `row-${node.key}` : '');
    this.#renderRows();
  }

  /** In a deep tree, indentation counts from the shallowest visible row and shrinks to fit, and each row shows its depth. */
  #renderRows() {
    // The height is set first, because it limits scrollTop.
    Object.assign(this.#rowContainer.style, { height: `${this.#rows.length * ROW_HEIGHT_PIXELS}px`, paddingTop: 0 });
    const { scrollTop, clientHeight, clientWidth } = this.#viewport;
    const firstIndex = Math.max(0, Math.floor(scrollTop / ROW_HEIGHT_PIXELS));
    const nodes = this.#rows.slice(firstIndex, Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT_PIXELS) + 1);
    const depths = nodes.map((node) => node.depth);
    const [maxDepth, maxIndent] = [Math.max(...depths), MAX_INDENT_FRACTION * clientWidth];
    const isDeep = maxDepth * INDENT_PIXELS > maxIndent;
    const baseDepth = isDeep ? Math.min(...depths) : 0;
    const indentStep = Math.min(INDENT_PIXELS, maxIndent / (maxDepth - baseDepth || 1));
    this.#rowContainer.style.paddingTop = `${firstIndex * ROW_HEIGHT_PIXELS}px`;
    updateChildren(this.#rowContainer, nodes.map((node) => (this.#isTreeView
      ? this.#createRow(node, (node.depth - baseDepth) * indentStep, isDeep && String(node.depth + 1))
      : this.#createRow(node, 0, `${formatDuration(node.selfDuration)} own`))));
  }

  /** @param {TreeNode} node @param {number} indentPixels @param {string | false} prefix */
  #createRow(node, indentPixels, prefix) {
    const isExpanded = this.#isTreeView && node.children.length > 0 ? !this.#collapsedKeys.has(node.key) : null;
    const row = createElement('div.row', {
      id: `row-${node.key}`, role: 'treeitem', ariaLevel: node.depth + 1, ariaSelected: node === this.#selectedNode, ariaExpanded: isExpanded,
      style: { '--hue': node.hue, '--indent': `${indentPixels}px` },
    }, createRowCells(node, this.#timeRange, prefix));
    row.onclick = ({ target }) => {
      if (isExpanded !== null && target instanceof Element && target.matches('.toggle')) this.#setCollapsed(node, isExpanded);
      else this.#setParameters({ span: node.key });
    };
    row.classList.toggle('has-error', node.hasError);
    row.classList.toggle('unmatched', !this.#matches.has(node));
    return row;
  }
}
