// Element construction. Strings always become text nodes, never markup.

/** Creates an element from a selector such as "td.number", with DOM properties. Null and false children are omitted. */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classNames] = selector.split('.');
  const { style = {}, ...others } = properties;
  const element = Object.assign(document.createElement(tag), others);
  element.classList.add(...classNames);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  setChildren(element, ...children);
  return element;
}

export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
}

/** Each column is {title, render(row), isNumber}. */
export function createTable(columns, rows) {
  const createCell = (tag, column, content) => createElement(column.isNumber ? `${tag}.number` : tag, {}, content);
  const createRow = (row) => createElement('tr', {}, columns.map((column) => createCell('td', column, column.render(row))));
  return createElement('div.table-frame', {}, createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map((column) => createCell('th', column, column.title)))),
    createElement('tbody', {}, rows.map(createRow))));
}

/** The severity is ok, warning, error or neutral. */
export function createBadge(text, severity = 'neutral') {
  return createElement(`span.badge.${severity}`, {}, text);
}

export function createStatusBadge(status, hasConfirmedLoss) {
  if (status !== 'incomplete') return createBadge(status, status === 'complete' ? 'ok' : 'neutral');
  return hasConfirmedLoss ? createBadge('incomplete: confirmed loss', 'error') : createBadge('incomplete: unverified', 'warning');
}

/** Each entry is [label, value]. */
export function createFigures(entries) {
  return createElement('dl.figures', {}, entries.map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
}

export function createNotice(severity, title, ...content) {
  return createElement(`section.notice.${severity}`, {}, createElement('h2', {}, title), content);
}
