// Element construction. Strings always become text nodes, never markup.

/**
 * Creates an element from a selector such as "td.number", with DOM properties. Null and false children are omitted.
 * @template {string} Selector
 * @param {Selector} selector
 * @param {Record<string, unknown> & {style?: Record<string, string | number>}} properties
 * @param {Child[]} children
 * @returns {Selector extends keyof HTMLElementTagNameMap ? HTMLElementTagNameMap[Selector] : HTMLElement}
 */
export function createElement(selector, properties = {}, ...children) {
  const [tag, ...classNames] = selector.split('.');
  const { style = {}, ...others } = properties;
  const element = Object.assign(document.createElement(tag), others);
  element.classList.add(...classNames);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, String(value));
  for (const node of listNodes(children)) element.append(node);
  return /** @type {never} */ (element);
}

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Child[]} children */
export function createSVGElement(tag, attributes, ...children) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...listNodes(children));
  return element;
}

/** @param {Child} child @returns {Node[]} */
function listNodes(child) {
  if (Array.isArray(child)) return child.flatMap(listNodes);
  if (child === null || child === undefined || child === false || child === '') return [];
  return [child instanceof Node ? child : new Text(String(child))];
}

/** Returns an element of index.html. @param {string} selector */
export function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/**
 * Makes the children of parent equal to new ones, but keeps the existing nodes where the tags agree. So focus, scroll
 * positions, selected text and open disclosures survive a refresh. Of the event handlers, it copies only onclick.
 * @param {Node} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  const currentNodes = [...parent.childNodes];
  const newNodes = listNodes(children);
  for (const surplus of currentNodes.slice(newNodes.length)) surplus.remove();
  newNodes.forEach((node, index) => {
    const current = currentNodes[index];
    if (!current) parent.appendChild(node);
    else if (current.nodeName !== node.nodeName) current.replaceWith(node);
    else if (isElement(current) && isElement(node)) updateElement(current, node);
    else if (current.nodeValue !== node.nodeValue) current.nodeValue = node.nodeValue;
  });
}

/** @param {Node} node */
function isElement(node) {
  return node instanceof HTMLElement || node instanceof SVGElement;
}

/** @param {HTMLElement | SVGElement} current @param {HTMLElement | SVGElement} updated */
function updateElement(current, updated) {
  for (const name of new Set([...current.getAttributeNames(), ...updated.getAttributeNames()])) {
    const value = updated.getAttribute(name);
    if (name === 'open' || value === current.getAttribute(name)) continue;
    if (name === 'style') current.style.cssText = updated.style.cssText; // The content security policy forbids the attribute.
    else if (value === null) current.removeAttribute(name);
    else current.setAttribute(name, value);
  }
  current.onclick = updated.onclick;
  updateChildren(current, [...updated.childNodes]);
}
