// Selects the page from the URL. Every state that is worth sharing is in the URL.

import { createErrorNotice, retryWhileUnavailable } from './api.js';
import { showClusterPage } from './cluster-page.js';
import { getElement, updateChildren } from './dom.js';
import { showIncidentPage } from './incident-page.js';
import { createLookupForm } from './lookup.js';
import { showSearchPage } from './search-page.js';
import { discardPageAfterSignOut, signOutButton } from './token.js';
import { showTracePage } from './trace-page.js';

const container = getElement('main');
const [, section, traceID] = location.pathname.split('/');
const showPage = { traces: showTracePage, incident: showIncidentPage, cluster: showClusterPage }[section] ?? showSearchPage;

discardPageAfterSignOut();
getElement(`nav a[href="/${section === 'traces' ? '' : section}"]`).ariaCurrent = 'page';
getElement('.top-bar').append(signOutButton, createLookupForm());
retryWhileUnavailable(() => showPage(container, traceID), (error) => updateChildren(container, createErrorNotice('The page could not be loaded', error)));
