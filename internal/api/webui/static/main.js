// Selects the page from the URL. Every state that is worth sharing is in the URL.

import { saveToken } from './api.js';
import { showClusterPage } from './cluster-page.js';
import { createElement, createNotice, setChildren } from './dom.js';
import { showSearchPage } from './search-page.js';
import { showTracePage } from './trace-page.js';

const container = document.querySelector('main');

function createTokenForm() {
  const input = createElement('input', { type: 'password', required: true, pattern: '[ -~]+', ariaLabel: 'Token', placeholder: 'retrace_read_…' });
  const submitToken = (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    showPage();
  };
  return createElement('form.card.prompt', { onsubmit: submitToken },
    createElement('h1', {}, 'Enter a valid token'),
    createElement('p.muted', {}, 'This cluster requires the token in read.token or admin.token. It is kept until this tab closes.'),
    input, createElement('button.primary', {}, 'Continue'));
}

async function showPage() {
  const [, section, traceID] = location.pathname.split('/');
  document.querySelector(section === 'cluster' ? 'nav a[href="/cluster"]' : 'nav a[href="/"]').ariaCurrent = 'page';
  try {
    await ({ traces: showTracePage, cluster: showClusterPage }[section] ?? showSearchPage)(container, traceID);
  } catch (error) {
    const needsToken = error.status === 401 || error.status === 403;
    setChildren(container, needsToken ? createTokenForm() : createNotice('error', 'The page could not be loaded', error.message));
  }
}

document.querySelector('#lookup').addEventListener('submit', (event) => {
  event.preventDefault();
  location.assign(`/traces/${event.target.elements.trace_id.value.trim()}`);
});
showPage();
