// The waterfall. Rows have a fixed height, and only those near the viewport exist in the DOM.

import { createElement, setChildren } from './dom.js';
import { formatCount, formatDuration } from './format.js';
import { createSpanDetails } from './span-details.js';
import { filterNodes, listExpandedNodes } from './span-tree.js';

const ROW_HEIGHT_PIXELS = 26;
const OVERSCAN_ROW_COUNT = 10;
const MAX_INDENT_DEPTH = 16;
const AXIS_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

export class Waterfall {
  #tree;
  #filteredNodes;
  #rows;
  #selectedNode = null;
  #timeRange;
  #filterInput = createElement('input', { type: 'search', placeholder: 'Filter by name, service or attribute', ariaLabel: 'Filter spans' });
  #errorsCheckbox = createElement('input', { type: 'checkbox' });
  #countLabel = createElement('span.muted.span-count');
  #resetButton = createElement('button', { onclick: () => this.#zoomTo(null) }, 'Reset zoom');
  #axis = createElement('div.timeline');
  #rowContainer = createElement('div');
  #viewport = createElement('div.viewport', { tabIndex: 0, role: 'tree', ariaLabel: 'Spans' }, this.#rowContainer);
  #details = createElement('aside.card.details', { hidden: true });

  constructor(tree) {
    this.#tree = tree;
    const toolbar = createElement('header', { oninput: () => this.#applyFilter() },
      this.#filterInput, createElement('label.checkbox', {}, this.#errorsCheckbox, 'Errors only'), this.#countLabel, this.#resetButton);
    const axisRow = createElement('div.row.axis', {}, createElement('div.span-label', {}, 'Service and span'), this.#axis);
    this.element = createElement('div.trace-body', { style: { '--row-height': `${ROW_HEIGHT_PIXELS}px` } },
      createElement('section.card.waterfall', {}, toolbar, axisRow, this.#viewport), this.#details);
    this.#viewport.addEventListener('scroll', () => this.#renderRows());
    this.#viewport.addEventListener('keydown', (event) => this.#handleKey(event));
    new ResizeObserver(() => this.#renderRows()).observe(this.#viewport);
    this.#rows = [];
    this.#zoomTo(null);
    this.#applyFilter();
  }

  #applyFilter() {
    const { nodes } = this.#tree;
    for (const node of nodes) node.isCollapsed = false;
    this.#filteredNodes = filterNodes(nodes, this.#filterInput.value.trim(), this.#errorsCheckbox.checked);
    this.#rows = this.#filteredNodes;
    this.#countLabel.textContent = `${formatCount(nodes.filter((node) => node.isMatch).length)} of ${formatCount(nodes.length)} spans`;
    this.#viewport.scrollTop = 0;
    this.#renderRows();
  }

  /** Shows the time range of a node, or of the whole trace for null. */
  #zoomTo(node) {
    this.#timeRange = { start: node?.start ?? 0, duration: (node ?? this.#tree).duration || 0.001 };
    this.#resetButton.hidden = !node;
    setChildren(this.#axis, AXIS_FRACTIONS.map((fraction) => createElement('span', { style: { left: `${100 * fraction}%` } },
      node && fraction > 0 && '+', formatDuration(fraction > 0 ? fraction * this.#timeRange.duration : this.#timeRange.start))));
    this.#renderRows();
  }

  #setCollapsed(node, isCollapsed) {
    if (!node) return;
    node.isCollapsed = isCollapsed;
    this.#rows = listExpandedNodes(this.#filteredNodes);
    this.#renderRows();
  }

  #selectNode(node) {
    this.#selectedNode = node;
    this.#details.hidden = !node;
    setChildren(this.#details, node && createSpanDetails(node, { onZoom: () => this.#zoomTo(node), onClose: () => this.#selectNode(null) }));
    this.#renderRows();
  }

  #moveSelection(rowOffset) {
    const index = Math.max(0, Math.min(this.#rows.indexOf(this.#selectedNode) + rowOffset, this.#rows.length - 1));
    const top = index * ROW_HEIGHT_PIXELS;
    this.#viewport.scrollTop = Math.min(top, Math.max(this.#viewport.scrollTop, top + ROW_HEIGHT_PIXELS - this.#viewport.clientHeight));
    this.#selectNode(this.#rows[index]);
  }

  #handleKey(event) {
    const action = {
      ArrowDown: () => this.#moveSelection(1),
      ArrowUp: () => this.#moveSelection(-1),
      ArrowLeft: () => this.#setCollapsed(this.#selectedNode, true),
      ArrowRight: () => this.#setCollapsed(this.#selectedNode, false),
      Escape: () => this.#selectNode(null),
    }[event.key];
    if (action && !event.altKey && !event.metaKey) {
      event.preventDefault();
      action();
    }
  }

  #renderRows() {
    // The height is set first, because it limits scrollTop.
    Object.assign(this.#rowContainer.style, { height: `${this.#rows.length * ROW_HEIGHT_PIXELS}px`, paddingTop: 0 });
    const { scrollTop, clientHeight } = this.#viewport;
    const firstIndex = Math.max(0, Math.floor(scrollTop / ROW_HEIGHT_PIXELS) - OVERSCAN_ROW_COUNT);
    const endIndex = Math.ceil((scrollTop + clientHeight) / ROW_HEIGHT_PIXELS) + OVERSCAN_ROW_COUNT;
    this.#rowContainer.style.paddingTop = `${firstIndex * ROW_HEIGHT_PIXELS}px`;
    setChildren(this.#rowContainer, this.#rows.slice(firstIndex, endIndex).map((node) => this.#createRow(node)));
  }

  #createRow(node) {
    const hasChildren = node.children.length > 0;
    const toggle = createElement('span.toggle');
    const handleClick = ({ target }) => (target === toggle && hasChildren ? this.#setCollapsed(node, !node.isCollapsed) : this.#selectNode(node));
    const label = createElement('div.span-label', { title: `${node.service}: ${node.name}` },
      toggle, createElement('bdi.service', {}, node.service), createElement('bdi.name', {}, node.name));
    const row = createElement('div.row', {
      role: 'treeitem',
      ariaLevel: node.depth + 1,
      ariaSelected: node === this.#selectedNode,
      ariaExpanded: hasChildren ? !node.isCollapsed : null,
      onclick: handleClick,
      style: { '--hue': node.hue, '--depth': Math.min(node.depth, MAX_INDENT_DEPTH) },
    }, label, createElement('div.timeline', {}, this.#createBar(node)));
    row.classList.toggle('has-error', node.hasError);
    row.classList.toggle('unmatched', !node.isMatch);
    return row;
  }

  #createBar(node) {
    const [left, right] = [node.start, node.start + node.duration].map((time) => (100 * (time - this.#timeRange.start)) / this.#timeRange.duration);
    if (right < 0 || left > 100) return null;
    const style = { left: `${Math.max(left, 0)}%`, width: `${Math.min(right, 100) - Math.max(left, 0)}%` };
    return createElement('div.bar', { style }, createElement('span', {}, formatDuration(node.duration)));
  }
}
