// The state of the cluster and its causes. Each table lists first what needs attention. The page refreshes by itself.

import { callAPI, repeatRefresh } from './api.js';
import { createCoordinatorTable, createHostTable, createShardTable, createTriggerTable, createUnresolvedTable } from './cluster-tables.js';
import { createFigures, createNotice, createProblemList } from './components.js';
import { createElement, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatTimeOfDay } from './format.js';
import { compareKeys } from './table.js';

const REFRESH_INTERVAL_MS = 2000;
const NO_LIMIT = Number.MAX_VALUE;
const SEVERITY_BY_HEALTH = /** @type {const} */ ({ healthy: 'ok', degraded: 'warning', failing: 'error' });
const SEVERITY_ORDER = ['error', 'warning', 'ok'];

/** Only a full buffer limits the history. @param {AgentStatus} host */
function getHistoryLimit(host) {
  return host.connected && host.wrapped ? host.history_s : NO_LIMIT;
}

/** The risk of a connected host is its pin pressure, or the share of the median history that it lacks. @param {AgentStatus[]} hosts */
function sortHostsByRisk(hosts) {
  const medianLimit = hosts.map(getHistoryLimit).sort(compareKeys)[hosts.length >> 1] || 1;
  /** Rounding keeps rows from moving at every refresh. @param {AgentStatus} host */
  const getRisk = (host) => Math.round(10 * (host.connected ? Math.max(host.pin_pressure, 1 - getHistoryLimit(host) / medianLimit) : 2)) * (host.left ? -1 : 1);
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

/** @param {ClusterStatus} status */
function createOverview({ health, problems, reported_by: reporter, cluster_version: version, coordinators, shards, hosts, triggers }) {
  /** @param {'accepted_per_s' | 'refused_per_s'} field */
  const formatRate = (field) => `${formatCount(triggers.reduce((sum, counts) => sum + counts[field], 0))}/s`;
  const shortestHistory = Math.min(...hosts.map(getHistoryLimit));
  return [
    createNotice(SEVERITY_BY_HEALTH[health], `The cluster is ${health}`,
      problems.length === 0 && 'It accepts triggers, and every coordinator and host answers.',
      createProblemList(problems)),
    createElement('section.card.summary', {}, createFigures([
      ['Coordinators ready', formatRatio(coordinators, (node) => node.ready)],
      ['Shards with a leader', formatRatio(shards, (shard) => shard.leader)],
      ['Hosts connected', formatRatio(hosts.filter((host) => !host.left), (host) => host.connected)],
      ['Shortest history', shortestHistory < NO_LIMIT ? formatDuration(1000 * shortestHistory) : 'no buffer is full'],
      ['Triggers accepted', formatRate('accepted_per_s')],
      ['Triggers refused', formatRate('refused_per_s')],
      ['Cluster version', version],
      [`As seen by ${reporter}`, createElement('time', {}, formatTimeOfDay(Date.now()))],
    ])),
  ];
}

/** @param {ReturnType<typeof createUnresolvedTable>} table */
async function refreshUnresolved(table) {
  try {
    /** @type {{unresolved: Unresolved[]}} */
    const response = await callAPI('unresolved');
    table.setRows(response.unresolved);
  } catch {
    table.setRows([], 'This list is unavailable now.');
  }
}

/** @param {HTMLElement} container */
export async function showClusterPage(container) {
  document.title = 'Cluster · Retrace';
  const overview = createElement('div.stack');
  const [triggers, unresolved, hosts, coordinators, shards] = [createTriggerTable(), createUnresolvedTable(), createHostTable(), createCoordinatorTable(), createShardTable()];
  /** It must not delay the status. @type {Promise<void> | null} */
  let unresolvedRefresh = null;
  const refreshStatus = async () => {
    /** @type {ClusterStatus} */
    const status = await callAPI('status');
    unresolvedRefresh ??= refreshUnresolved(unresolved).finally(() => { unresolvedRefresh = null; });
    updateChildren(overview, createOverview(status));
    triggers.setRows(status.triggers.sort((a, b) =>
      b.accepted_per_s + b.refused_per_s - a.accepted_per_s - a.refused_per_s || b.accepted + b.refused - a.accepted - a.refused));
    hosts.setRows(sortHostsByRisk(status.hosts));
    coordinators.setRows(status.coordinators.toSorted((a, b) => Number(a.ready) - Number(b.ready) || compareKeys(a.name, b.name)));
    shards.setRows(listShardRows(status));
  };
  await refreshStatus();
  container.replaceChildren(overview, createElement('div.columns', {}, triggers.element, unresolved.element), hosts.element, coordinators.element, shards.element);
  repeatRefresh(() => REFRESH_INTERVAL_MS, refreshStatus);
}
