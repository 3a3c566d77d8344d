// Tables: a plain one, and a card that filters, sorts and pages rows which change.

import { createElement, updateChildren } from './dom.js';
import { formatCount } from './format.js';

const collator = new Intl.Collator(undefined, { numeric: true });

/** @param {number | string} a @param {number | string} b */
export function compareKeys(a, b) {
  return typeof a === 'number' && typeof b === 'number' ? a - b : collator.compare(String(a), String(b));
}

/** @template Row @param {'th' | 'td'} tag @param {Column<Row>} column @param {Child} content */
function createCell(tag, column, content) {
  if (column.isNumber) return createElement(`${tag}.number`, {}, content);
  return createElement(column.isFreeText ? `${tag}.free-text` : tag, {}, content);
}

/** @template Row @param {Column<Row>[]} columns @param {Row[]} rows @param {(column: Column<Row>) => HTMLElement} createHeader */
export function createTable(columns, rows, createHeader = (column) => createCell('th', column, column.title)) {
  return createElement('div.table-frame', {}, createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(createHeader))),
    createElement('tbody', {}, rows.map((row) => createElement('tr', {}, columns.map((column) => createCell('td', column, column.render(row))))))));
}

/** @template Row */
export class TableCard {
  #options;
  /** @type {Row[]} */
  #rows = [];
  /** @type {{column: Column<Row>, sign: number} | null} */
  #order = null;
  #pageIndex = 0;
  #emptyText = '';
  #footnote = '';
  #filterInput;
  #content = createElement('div');

  /**
   * @param {{title: string, columns: Column<Row>[], pageSize: number, emptyText: string, getFilterText: (row: Row) => string,
   *   getKey?: (row: Row) => string}} options getKey identifies a row across updates, and defaults to getFilterText.
   */
  constructor(options) {
    this.#options = options;
    this.#filterInput = createElement('input', { type: 'search', placeholder: 'Filter', ariaLabel: `Filter: ${options.title}`, oninput: () => this.#showPage(0) });
    this.element = createElement('section.card', { ariaLabel: options.title },
      createElement('header', {}, createElement('h2', {}, options.title), this.#filterInput), this.#content);
  }

  /**
   * If the link of a row has the focus, the focus and the page follow that row.
   * @param {Row[]} rows In the order to show until the user selects a column.
   * @param {{emptyText?: string, footnote?: string}} texts footnote says what the rows omit.
   */
  setRows(rows, { emptyText = this.#options.emptyText, footnote = '' } = {}) {
    const { pageSize, getFilterText, getKey = getFilterText } = this.#options;
    const focusedLink = [...this.#content.querySelectorAll('a')].find((link) => link === document.activeElement);
    const rowElement = focusedLink?.closest('tr');
    const focusedRow = rowElement && this.#listMatchingRows()[this.#pageIndex * pageSize + rowElement.sectionRowIndex];
    [this.#rows, this.#emptyText, this.#footnote] = [rows, emptyText, footnote];
    const rowIndex = focusedRow ? this.#listMatchingRows().findIndex((row) => getKey(row) === getKey(focusedRow)) : -1;
    this.#showPage(rowIndex < 0 ? this.#pageIndex : Math.floor(rowIndex / pageSize));
    if (rowIndex < 0) focusedLink?.blur();
    else this.#content.querySelector('tbody')?.rows[rowIndex % pageSize].querySelector('a')?.focus({ preventScroll: true });
  }

  /** Returns the rows of all pages, filtered and sorted. */
  #listMatchingRows() {
    const { getFilterText } = this.#options;
    const filterText = this.#filterInput.value.trim().toLowerCase();
    const rows = this.#rows.filter((row) => getFilterText(row).toLowerCase().includes(filterText));
    const getSortKey = this.#order?.column.getSortKey;
    if (getSortKey) rows.sort((a, b) => (this.#order?.sign ?? 1) * compareKeys(getSortKey(a), getSortKey(b)));
    return rows;
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    const { columns, pageSize } = this.#options;
    const rows = this.#listMatchingRows();
    this.#pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(rows.length / pageSize) - 1));
    const startIndex = this.#pageIndex * pageSize;
    const pageRows = rows.slice(startIndex, startIndex + pageSize);
    updateChildren(this.#content,
      rows.length > 0
        ? createTable(columns, pageRows, (column) => this.#createHeader(column))
        : createElement('p.empty', {}, this.#filterInput.value.trim() ? 'Nothing matches the filter.' : this.#emptyText),
      this.#footnote && createElement('p.footnote', {}, this.#footnote),
      rows.length > pageSize && createElement('footer', {},
        `${formatCount(startIndex + 1)} to ${formatCount(startIndex + pageRows.length)} of ${formatCount(rows.length)}`,
        createElement('button', { onclick: () => this.#showPage(this.#pageIndex - 1) }, 'Previous'),
        createElement('button', { onclick: () => this.#showPage(this.#pageIndex + 1) }, 'Next')));
  }

  /** A column cycles through ascending, descending and the default order. @param {Column<Row>} column */
  #createHeader(column) {
    if (!column.getSortKey) return createCell('th', column, column.title);
    const sign = this.#order?.column === column ? this.#order.sign : 0;
    const cycleOrder = () => {
      this.#order = sign < 0 ? null : { column, sign: sign > 0 ? -1 : 1 };
      this.#showPage(0);
    };
    const header = createCell('th', column, createElement('button', { onclick: cycleOrder }, column.title));
    header.ariaSort = ['descending', null, 'ascending'][sign + 1];
    return header;
  }
}
