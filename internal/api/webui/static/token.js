// The bearer token, which is kept until the user signs out or the browser tab closes.

import { createNotice } from './components.js';
import { createElement, getElement } from './dom.js';

const TOKEN_KEY = 'retrace-token';

/** @type {Promise<boolean> | null} */
let openPrompt = null;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY);
}

/** It removes the content first, because a reload waits for the server. */
function reloadWithoutContent() {
  document.title = 'Retrace';
  getElement('main').remove();
  location.reload();
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  reloadWithoutContent();
}

/** The back/forward cache restores a page with its data. That must not outlast the token that read it. */
export function discardPageAfterSignOut() {
  let tokenAtExit = getToken();
  addEventListener('pagehide', () => { tokenAtExit = getToken(); });
  addEventListener('pageshow', ({ persisted }) => {
    if (persisted && getToken() !== tokenAtExit) reloadWithoutContent();
  });
}

export const signOutButton = createElement('button', { id: 'sign-out', hidden: !getToken(), onclick: signOut }, 'Sign out');

/**
 * Asks for a token, and reports whether the user entered one. Concurrent calls share one dialog.
 * @param {string} rejection Why the server rejected the current token.
 */
export function promptForToken(rejection) {
  openPrompt ??= new Promise((resolve) => {
    const input = createElement('input', { type: 'password', required: true, pattern: '\\s*[!-~][ -~]*\\s*', ariaLabel: 'Token', placeholder: 'retrace_read_…' });
    const dialog = createElement('dialog', {}, createElement('form.card.prompt', { method: 'dialog' },
      createElement('h1', {}, 'Enter a token'),
      getToken() && createNotice('error', 'The token was rejected', rejection),
      createElement('p.muted', {}, 'Reading needs a token from read.token or admin.token. It is kept until this tab closes.'),
      input, createElement('button.primary', { value: 'submitted' }, 'Continue')));
    dialog.addEventListener('close', () => {
      // A line of a token file may also hold a name.
      if (dialog.returnValue) sessionStorage.setItem(TOKEN_KEY, input.value.trim().split(/\s/)[0]);
      signOutButton.hidden = !getToken();
      dialog.remove();
      openPrompt = null;
      resolve(Boolean(dialog.returnValue));
    });
    document.body.append(dialog);
    dialog.showModal();
  });
  return openPrompt;
}
