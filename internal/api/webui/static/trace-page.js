// One trace. The page waits until it is stored, and follows its revisions. A trigger or a deletion can change it at any time.

import { callAPI, createErrorNotice, hasStatus, repeatRefresh } from './api.js';
import { createNotice } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { findTraceIDs } from './lookup.js';
import { buildSpanTree, findFailingNode } from './span-tree.js';
import { createMissingNotices, createSummary } from './trace-summary.js';
import { Waterfall } from './waterfall.js';

const COLLECTING_INTERVAL_MS = 1000;
const WATCHED_INTERVAL_MS = 5000;
const UNWATCHED_INTERVAL_MS = 10_000;

/** Returns null if the trace is not stored. @param {string} path @returns {Promise<Trace | null>} */
async function loadTrace(path) {
  try {
    return await callAPI(path);
  } catch (error) {
    if (hasStatus(error, 404)) return null;
    throw error;
  }
}

/** @param {Trace | null} trace */
function formatVersion(trace) {
  return JSON.stringify([trace?.revision, trace?.status, trace?.gap, trace?.deferred, trace?.triggers, trace?.missing, trace?.watched_until]);
}

/** @param {Trace | null} trace */
function isWatched(trace) {
  return Date.now() < Date.parse(trace?.watched_until ?? '');
}

/** @param {Trace | null} trace */
function getRefreshInterval(trace) {
  if (trace?.status === 'collecting') return COLLECTING_INTERVAL_MS;
  return !trace || isWatched(trace) ? WATCHED_INTERVAL_MS : UNWATCHED_INTERVAL_MS;
}

/** @param {Trace} trace */
function createCollectionNotice({ status, deferred }) {
  const title = deferred ? 'The hosts have pinned the spans, and their collection is deferred' : 'Spans are still being collected';
  return status === 'collecting' && createNotice('neutral', title, 'This page updates by itself.');
}

/** @param {string} traceID @param {() => void} onTrigger */
function createTriggerPrompt(traceID, onTrigger) {
  return createElement('section.card.prompt', {},
    createElement('h1', {}, 'This trace is not stored'),
    createElement('div.identifier', {}, traceID),
    createElement('p.muted', {}, 'No trigger was accepted for it, it was deleted, or retention expired it. The hosts may still hold the spans of a recent request.'),
    createElement('button.primary', { onclick: onTrigger }, 'Trigger it now'));
}

/** @param {HTMLElement} container @param {string} pathSegment A trace ID or a traceparent. The API rejects other text. */
export async function showTracePage(container, pathSegment) {
  const ids = findTraceIDs(decodeURIComponent(pathSegment));
  const traceID = ids.length === 1 ? ids[0] : pathSegment;
  let trace = await loadTrace(`traces/${traceID}`);
  const [triggerFailure, overview, waterfall] = [createElement('div.stack', { role: 'alert' }), createElement('div.stack'), new Waterfall(triggerTrace)];
  let shouldSelectFailure = location.search === '';

  function renderTrace() {
    document.title = `${trace?.root_name ?? traceID} · Retrace`;
    if (!trace) {
      updateChildren(overview, createTriggerPrompt(traceID, triggerTrace));
      waterfall.element.hidden = true;
      return;
    }
    const tree = buildSpanTree(trace);
    updateChildren(overview,
      createSummary(trace, tree, triggerTrace),
      createCollectionNotice(trace),
      createMissingNotices(trace, (key) => waterfall.showNode(key)));
    waterfall.setTree(tree);
    const failingNode = shouldSelectFailure && findFailingNode(tree);
    if (failingNode) waterfall.showNode(failingNode.key);
    shouldSelectFailure &&= tree.spanCount === 0;
  }

  async function refreshTrace() {
    if (formatVersion(await loadTrace(`traces/${traceID}?spans=false`)) === formatVersion(trace)) return;
    trace = await loadTrace(`traces/${traceID}`);
    renderTrace();
  }

  async function triggerTrace() {
    try {
      await callAPI('triggers', { trace_id: traceID, name: 'manual' });
      updateChildren(triggerFailure);
      trace = await loadTrace(`traces/${traceID}`);
      renderTrace();
    } catch (error) {
      updateChildren(triggerFailure, createErrorNotice('The trigger, or the read after it, failed', error));
    }
  }

  container.replaceChildren(triggerFailure, overview, waterfall.element);
  renderTrace();
  repeatRefresh(() => getRefreshInterval(trace), refreshTrace);
}
