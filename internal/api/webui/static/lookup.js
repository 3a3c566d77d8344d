// The field that opens a trace from its ID, a traceparent header, a URL or a fragment of a log.

import { createElement } from './dom.js';

// The rules of client.FindTraceID, in descending order of certainty. They run here so that a pasted log stays out of URLs.
const TRACE_ID_PATTERNS = [
  /^\s*([0-9a-f]{1,32})\s*$/g,
  /\b[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}\b/g,
  /(?:trace[-_. ]?id|\/traces)\W{1,8}([0-9a-f]{32}|[0-9a-f]{16})\b/g,
  /\b([0-9a-f]{32})\b/g,
];

/** @param {string} text */
export function findTraceIDs(text) {
  const idsByPattern = TRACE_ID_PATTERNS.map((pattern) => [...text.toLowerCase().matchAll(pattern)]
    .map((match) => match[1].padStart(32, '0')).filter((id) => /[^0]/.test(id)));
  return [...new Set(idsByPattern.find((ids) => ids.length > 0))];
}

export function createLookupForm() {
  const input = createElement('input', {
    placeholder: 'Open a trace: paste an ID, traceparent or log line', ariaLabel: 'Trace ID', required: true, autocomplete: 'off', spellcheck: false,
  });
  const form = createElement('form', { id: 'lookup', role: 'search' }, input);
  input.addEventListener('input', () => input.setCustomValidity(''));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    const ids = findTraceIDs(input.value);
    if (ids.length === 1) location.assign(`/traces/${ids[0]}`);
    else input.setCustomValidity(`The text has ${ids.length} trace IDs, expected one of up to 32 hexadecimal digits.`);
    input.reportValidity();
  });
  return form;
}
