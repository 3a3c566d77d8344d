// Small parts that several pages show.

import { createElement, updateChildren } from './dom.js';

/** @param {string} text @param {Severity} severity */
export function createBadge(text, severity = 'neutral') {
  return createElement(`span.badge.${severity}`, {}, text);
}

/** A finished trace reads as its gap says, so a fault elsewhere in the fleet is no warning. @param {Summary | Trace} trace */
export function createStatusBadge({ status, gap, deferred }) {
  if (deferred) return createBadge('deferred');
  if (status !== 'incomplete') return createBadge(status, status === 'complete' ? 'ok' : 'neutral');
  if (gap === 'none') return createBadge('no gap', 'ok');
  return gap === 'confirmed' ? createBadge('incomplete: confirmed loss', 'error') : createBadge('incomplete: suspected gap', 'warning');
}

/** @param {[label: string, value: Child][]} entries */
export function createFigures(entries) {
  return createElement('dl.figures', {}, entries.map(([label, value]) =>
    createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
}

/** @param {Severity} severity @param {string} title @param {Child[]} content */
export function createNotice(severity, title, ...content) {
  return createElement(`section.notice.${severity}`, {}, createElement('h2', {}, title), content);
}

/**
 * Returns a function that reports whether an update must be skipped, and says so on the page: a link must not move or change
 * its target while the user is about to follow it.
 * @param {HTMLElement} container Gets the notice.
 * @param {() => Element | null} findActiveLink
 * @param {string} title
 */
export function createPauseCheck(container, findActiveLink, title) {
  const notice = container.appendChild(createElement('div.pause-notice', { role: 'status' }));
  /** @param {Child} content What the user must know without the update. */
  return (content = null) => {
    const isPaused = findActiveLink() !== null;
    updateChildren(notice, isPaused && createNotice('warning', title, content));
    return isPaused;
  };
}

/** @param {string} title @param {Child[]} content */
export function createDisclosure(title, ...content) {
  return createElement('details', {}, createElement('summary', {}, title), content);
}

/** Shows the parts of text between backquotes as code. @param {string} text */
export function createTextWithCode(text) {
  return text.split('`').map((part, index) => (index % 2 === 1 ? createElement('code', {}, part) : part));
}

/** @param {Record<string, unknown>} properties @param {Record<string, string>} labelByValue @param {string | null} selectedValue */
export function createSelect(properties, labelByValue, selectedValue) {
  return createElement('select', properties, Object.entries(labelByValue).map(([value, label]) => new Option(label, value, value === selectedValue, value === selectedValue)));
}

/** @param {ClusterStatus['problems']} problems */
export function createProblemList(problems) {
  return problems.map(({ cause, impact, remedy }) => createElement('div.problem', {},
    createElement('strong', {}, cause), createElement('p', {}, impact), createElement('p', {}, 'Next step: ', createTextWithCode(remedy))));
}
