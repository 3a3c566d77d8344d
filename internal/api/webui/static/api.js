// Requests to /api/v1, and the notice that says when a page is out of date.

import { createNotice, createProblemList } from './components.js';
import { getElement, updateChildren } from './dom.js';
import { formatTimeOfDay } from './format.js';
import { getToken, promptForToken } from './token.js';

const SLOW_RESPONSE_MS = 1500;
const RETRY_INTERVAL_MS = 3000;
// A request is aborted once it has received nothing for its idle timeout. A search or a large trace may need long for its first byte.
const STATUS_IDLE_TIMEOUT_MS = 10_000;
const DEFAULT_IDLE_TIMEOUT_MS = 60_000;
const OVERDUE_REFRESH_MS = 15_000;
// A refresh that takes long, as that of a large trace or of a wide search does, is repeated less often.
const IDLE_TO_BUSY_RATIO = 2;
const MAX_REFRESH_INTERVAL_MS = 10_000;

let pendingCount = 0;
let isProbing = false;
/** The start of the probe that was not answered in time, or zero. */
let silenceStartTime = 0;
/** @type {{error: unknown, refreshTime: number} | null} */
let refreshFailure = null;

class APIError extends Error {
  /** @param {string} message @param {number} status @param {ClusterStatus['problems']} problems The causes of status 503. */
  constructor(message, status, problems = []) {
    super(message);
    this.status = status;
    this.problems = problems;
  }
}

/** @param {unknown} error @param {number} status */
export function hasStatus(error, status) {
  return error instanceof APIError && error.status === status;
}

/** Reports whether a later attempt may succeed. A reverse proxy answers 502 or 504 for a stopped coordinator. @param {unknown} error */
function isTransient(error) {
  return error instanceof APIError && (error.status >= 500 || error.status === 408 || error.status === 429);
}

/** @param {string} title @param {unknown} error */
export function createErrorNotice(title, error) {
  if (error instanceof APIError && error.problems.length > 0) return createNotice('error', title, createProblemList(error.problems));
  return createNotice('error', title, error instanceof Error ? error.message : String(error));
}

function showConnectionState() {
  const notice = refreshFailure
    ? createErrorNotice(`This page is out of date: it was last updated at ${formatTimeOfDay(refreshFailure.refreshTime)}`, refreshFailure.error)
    : silenceStartTime > 0 && createNotice('warning', 'This page may be out of date',
      `The coordinator has not answered since ${formatTimeOfDay(silenceStartTime)}. If this lasts, open another coordinator.`);
  updateChildren(getElement('#connection'), notice);
}

/** @param {number} time */
function setSilenceStart(time) {
  silenceStartTime = time;
  showConnectionState();
}

/**
 * A request also waits while a shard has no leader or a search runs, so only a slow liveness check shows a silent coordinator.
 * A late answer to it does not end the notice, because the page is then still out of date.
 */
async function probeCoordinator() {
  if (isProbing) return;
  isProbing = true;
  const startTime = Date.now();
  const timer = setTimeout(setSilenceStart, SLOW_RESPONSE_MS, silenceStartTime || startTime);
  // The slow request reports its own failure.
  await fetch('/healthz', { cache: 'no-store', signal: AbortSignal.timeout(STATUS_IDLE_TIMEOUT_MS) }).catch(() => null);
  clearTimeout(timer);
  isProbing = false;
  if (pendingCount === 0 || Date.now() - startTime < SLOW_RESPONSE_MS) setSilenceStart(0);
}

/** @param {string} path @param {RequestInit} options @returns {Promise<{ok: boolean, status: number, content: any}>} */
async function fetchJSON(path, options) {
  const timer = setInterval(probeCoordinator, SLOW_RESPONSE_MS);
  const idleTimeout = path === 'status' || path === 'unresolved' ? STATUS_IDLE_TIMEOUT_MS : DEFAULT_IDLE_TIMEOUT_MS;
  const controller = new AbortController();
  const startIdleTimer = () => setTimeout(() => controller.abort(), idleTimeout);
  let idleTimer = startIdleTimer();
  const progressMonitor = new TransformStream({
    transform(chunk, output) {
      clearTimeout(idleTimer);
      idleTimer = startIdleTimer();
      output.enqueue(chunk);
    },
  });
  pendingCount++;
  try {
    const response = await fetch(`/api/v1/${path}`, { ...options, signal: controller.signal });
    const content = new Response(response.body?.pipeThrough(progressMonitor)).json();
    return { ok: response.ok, status: response.status, content: await (response.ok ? content : content.catch(() => null)) };
  } catch {
    if (controller.signal.aborted) throw new APIError(`The coordinator has not answered for ${idleTimeout / 1000} s. If this lasts, open another coordinator.`, 504);
    throw new APIError('The coordinator that serves this page cannot be reached. Start it, or open another coordinator.', 503);
  } finally {
    clearInterval(timer);
    clearTimeout(idleTimer);
    pendingCount--;
    setSilenceStart(0);
  }
}

/**
 * Sends a GET request, or a POST request if there is a body. It asks for a token for as long as the server rejects it.
 * @template Result
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<Result>}
 */
export async function callAPI(path, body) {
  const token = getToken();
  const { ok, status, content } = await fetchJSON(path, {
    method: body ? 'POST' : 'GET', headers: token ? { Authorization: `Bearer ${token}` } : {}, body: JSON.stringify(body),
  });
  if (ok) return content;
  const message = content?.error?.message ?? `HTTP status ${status}`;
  if (status === 401 || status === 403) {
    const rejection = status === 401 ? 'The coordinator does not know it. It may be mistyped, or have been rotated.' : message;
    if (token !== getToken() || await promptForToken(rejection)) return callAPI(path, body);
  }
  /** @type {ClusterStatus | null} */
  const cluster = status === 503 && path !== 'status' ? await callAPI('status').catch(() => null) : null;
  throw new APIError(message, status, cluster?.health === 'failing' ? cluster.problems : []);
}

/**
 * Calls showContent until it succeeds or fails for good, so that a page recovers with the cluster.
 * @param {() => Promise<void>} showContent
 * @param {(error: unknown) => void} showError
 */
export async function retryWhileUnavailable(showContent, showError) {
  try {
    await showContent();
  } catch (error) {
    showError(error);
    if (isTransient(error)) setTimeout(retryWhileUnavailable, RETRY_INTERVAL_MS, showContent, showError);
  }
}

/** Keeps the cause of an earlier failure. @param {number} refreshTime The time of the last successful refresh. */
function reportOverdueRefresh(refreshTime) {
  refreshFailure ??= { error: 'The update is still waiting for a response.', refreshTime };
  showConnectionState();
}

/**
 * Calls refreshPage while the tab is visible, and shows a failure until the next success.
 * @param {() => number} getInterval Returns the least delay before the next call, in milliseconds.
 * @param {() => Promise<void>} refreshPage
 */
export async function repeatRefresh(getInterval, refreshPage) {
  for (let refreshTime = Date.now(), busyMilliseconds = 0; ;) {
    const delay = Math.min(Math.max(getInterval(), IDLE_TO_BUSY_RATIO * busyMilliseconds), MAX_REFRESH_INTERVAL_MS);
    await new Promise((resolve) => {
      setTimeout(resolve, delay);
      document.onvisibilitychange = resolve;
    });
    if (document.hidden) continue;
    const startTime = Date.now();
    const overdueTimer = setTimeout(reportOverdueRefresh, OVERDUE_REFRESH_MS, refreshTime);
    try {
      await refreshPage();
      [refreshTime, busyMilliseconds, refreshFailure] = [Date.now(), Date.now() - startTime, null];
    } catch (error) {
      [busyMilliseconds, refreshFailure] = [0, { error, refreshTime }];
    }
    clearTimeout(overdueTimer);
    showConnectionState();
  }
}
