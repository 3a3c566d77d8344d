// The state of the cluster and its causes. Each table lists first what needs attention. The page refreshes by itself.

import { callAPI, repeatRefresh } from './api.js';
import {
  createCoordinatorTable, createHostTable, createServiceTable, createShardTable, createTriggerTable, createUnresolvedTable, listServiceUsages,
} from './cluster-tables.js';
import { createFigures, createNotice, createPauseCheck, createProblemList } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatList, formatTime, formatTimeOfDay } from './format.js';
import { compareKeys } from './table.js';

const REFRESH_INTERVAL_MS = 2000;
const UNRESOLVED_WINDOW_MS = 600_000;
const NO_LIMIT = Number.MAX_VALUE;
const SEVERITY_BY_HEALTH = /** @type {const} */ ({ healthy: 'ok', degraded: 'warning', failing: 'error' });
const SEVERITY_ORDER = ['error', 'warning', 'ok'];

/** Only a full buffer limits the history. @param {AgentStatus} host */
function getHistoryLimit(host) {
  return host.connected && host.wrapped ? host.history_s : NO_LIMIT;
}

/** Reports whether the host has drained or was decommissioned. @param {AgentStatus} host */
function isRetired(host) {
  return host.left && !host.expired;
}

/** @param {AgentStatus[]} hosts */
function getMedianHistory(hosts) {
  return hosts.map((host) => host.history_s).sort(compareKeys)[hosts.length >> 1] || 1;
}

/**
 * The risk of a connected host is its pin pressure, or the share that its full buffer lacks of the median history of full buffers.
 * The share that it lacks of the median of all buffers counts half, so that idle hosts do not hide high pin pressure.
 * @param {AgentStatus[]} hosts
 */
function sortHostsByRisk(hosts) {
  const connectedHosts = hosts.filter((host) => host.connected);
  const [fullMedian, fleetMedian] = [connectedHosts.filter((host) => host.wrapped), connectedHosts].map(getMedianHistory);
  /** @param {AgentStatus} host */
  const getHistoryRisk = (host) => (host.wrapped ? Math.max(1 - host.history_s / fullMedian, (1 - host.history_s / fleetMedian) / 2) : 0);
  /** Rounding keeps rows from moving at every refresh. @param {AgentStatus} host */
  const getRisk = (host) => Math.round(10 * (host.connected ? Math.max(host.pin_pressure, getHistoryRisk(host)) : 2)) * (isRetired(host) ? -1 : 1);
  return hosts.toSorted((a, b) => getRisk(b) - getRisk(a) || (getRisk(a) && getHistoryLimit(a) - getHistoryLimit(b)) || compareKeys(a.host, b.host));
}

/** @param {ShardStatus} shard @param {Set<string>} readyNames @returns {{state: string, severity: Severity}} */
function describeShard(shard, readyNames) {
  if (!shard.leader || shard.storage_full) return { state: shard.leader ? 'storage full' : 'no leader', severity: 'error' };
  return shard.replicas.every((name) => readyNames.has(name)) ? { state: 'healthy', severity: 'ok' } : { state: 'degraded', severity: 'warning' };
}

/** @param {ClusterStatus} status */
function listShardRows({ coordinators, shards }) {
  const readyNames = new Set(coordinators.filter((node) => node.ready).map((node) => node.name));
  return shards.map((shard) => ({ ...shard, ...describeShard(shard, readyNames) }))
    .sort((a, b) => SEVERITY_ORDER.indexOf(a.severity) - SEVERITY_ORDER.indexOf(b.severity));
}

/** @template Item @param {Item[]} items @param {(item: Item) => unknown} predicate */
function formatRatio(items, predicate) {
  return `${formatCount(items.filter(predicate).length)} of ${formatCount(items.length)}`;
}

/** @param {ShardStatus[]} shards */
function describeBacklog(shards) {
  const count = shards.reduce((sum, shard) => sum + shard.deferred_count, 0);
  return count > 0 ? `${formatCount(count)} traces, for about ${formatDuration(1000 * Math.max(...shards.map((shard) => shard.drain_s)))}` : 'none';
}

/** @param {TriggerCounts} counts */
function getOfferedRate(counts) {
  return counts.accepted_per_s + counts.refused_per_s + counts.limited_per_s;
}

/** @param {ClusterStatus} status */
function createOverview({ health, problems, reported_by: reporter, cluster_version: version, coordinators, shards, hosts, triggers }) {
  /** @param {'accepted_per_s' | 'refused_per_s' | 'limited_per_s'} field */
  const formatRate = (field) => `${formatCount(triggers.reduce((sum, counts) => sum + counts[field], 0))}/s`;
  const shortestHistory = Math.min(...hosts.map(getHistoryLimit));
  const noLimitText = hosts.every((host) => host.connected || isRetired(host)) ? 'no buffer is full' : 'no connected host has a full buffer';
  return [
    createNotice(SEVERITY_BY_HEALTH[health], `The cluster is ${health}`,
      problems.length === 0 && 'It accepts triggers, and every coordinator and host answers.',
      createProblemList(problems)),
    createElement('section.card.summary', {}, createFigures([
      ['Coordinators ready', formatRatio(coordinators, (node) => node.ready)],
      ['Shards with a leader', formatRatio(shards, (shard) => shard.leader)],
      ['Hosts connected', formatRatio(hosts.filter((host) => !isRetired(host)), (host) => host.connected)],
      ['Shortest history', shortestHistory < NO_LIMIT ? formatDuration(1000 * shortestHistory) : noLimitText],
      ['Triggers accepted', formatRate('accepted_per_s')],
      ['Triggers refused', formatRate('refused_per_s')],
      ['Triggers limited', formatRate('limited_per_s')],
      ['Backlog', describeBacklog(shards)],
      ['Cluster version', version],
      [`As seen by ${reporter}`, createElement('time', {}, formatTimeOfDay(Date.now()))],
    ])),
  ];
}

/**
 * Says what the counts of the last windowMilliseconds may lack. A coordinator forgets its counts when it stops.
 * @param {CoordinatorStatus[]} coordinators @param {number} windowMilliseconds
 */
function describeCountLimit(coordinators, windowMilliseconds) {
  const silentNames = coordinators.filter((node) => !node.reachable).map((node) => node.name);
  if (silentNames.length > 0) return `These counts are partial: ${formatList(silentNames, 3)} did not answer.`;
  const lastStart = Math.max(...coordinators.map((node) => Date.parse(node.started_at ?? '')));
  return Date.now() - lastStart < windowMilliseconds ? `These counts may lack what came before ${formatTime(lastStart)}, when a coordinator last started.` : '';
}

/** @param {CoordinatorStatus[]} coordinators @returns {Promise<Parameters<ReturnType<typeof createUnresolvedTable>['setRows']>>} */
async function loadUnresolved(coordinators) {
  try {
    /** @type {{unresolved: Unresolved[], truncated: boolean}} */
    const { unresolved, truncated } = await callAPI('unresolved');
    return [unresolved, truncated
      ? { emptyText: 'No gap is known.', footnote: 'This list is partial: there are further names, or a coordinator did not answer.' }
      : { footnote: describeCountLimit(coordinators, UNRESOLVED_WINDOW_MS) }];
  } catch {
    return [[], { emptyText: 'This list is unavailable now.' }];
  }
}

/** @param {HTMLElement} container */
export async function showClusterPage(container) {
  document.title = 'Cluster · Retrace';
  const overview = createElement('div.stack');
  const [triggers, unresolved, hosts, coordinators, shards] = [createTriggerTable(), createUnresolvedTable(), createHostTable(), createCoordinatorTable(), createShardTable()];
  const services = createServiceTable();
  const content = createElement('div.stack', {},
    overview, triggers.element, unresolved.element, hosts.element, services.element, coordinators.element, shards.element);
  // A focused link needs no pause, because the focus follows its row.
  const findHoveredLink = () => content.querySelector('a:hover');
  const isPaused = createPauseCheck(content, findHoveredLink, 'Updates are paused while the pointer is on a link');
  /** @param {ClusterStatus} status */
  const refreshUnresolved = async (status) => {
    const rows = await loadUnresolved(status.coordinators);
    if (!findHoveredLink()) unresolved.setRows(...rows);
  };
  /** It must not delay the status. @type {Promise<void> | null} */
  let unresolvedRefresh = null;
  const refreshStatus = async () => {
    /** @type {ClusterStatus} */
    const status = await callAPI('status');
    if (isPaused(`The cluster is ${status.health} now.`)) return;
    unresolvedRefresh ??= refreshUnresolved(status).finally(() => { unresolvedRefresh = null; });
    updateChildren(overview, createOverview(status));
    triggers.setRows(status.triggers.sort((a, b) =>
      getOfferedRate(b) - getOfferedRate(a) || b.accepted + b.refused - a.accepted - a.refused),
    { footnote: describeCountLimit(status.coordinators, Infinity) });
    hosts.setRows(sortHostsByRisk(status.hosts));
    services.setRows(listServiceUsages(status.hosts));
    coordinators.setRows(status.coordinators.toSorted((a, b) => Number(a.ready) - Number(b.ready) || compareKeys(a.name, b.name)));
    shards.setRows(listShardRows(status));
  };
  await refreshStatus();
  container.replaceChildren(content);
  repeatRefresh(() => REFRESH_INTERVAL_MS, refreshStatus);
}
