// The health of coordinators, shards and hosts, and the trigger counts. It refreshes by itself.

import { callAPI } from './api.js';
import { createBadge, createElement, createFigures, createNotice, createTable, setChildren } from './dom.js';
import { formatCount, formatDuration, formatList } from './format.js';

const REFRESH_INTERVAL_MS = 3000;
const MAX_HOST_ROWS = 100;

const COORDINATOR_COLUMNS = [
  { title: 'Name', render: (node) => node.name },
  { title: 'Address', render: (node) => node.address },
  { title: 'Zone', render: (node) => node.zone ?? '–' },
  { title: 'State', render: describeCoordinator },
];
const TRIGGER_COLUMNS = [
  { title: 'Name', render: (counts) => counts.name },
  { title: 'Accepted', isNumber: true, render: (counts) => formatCount(counts.accepted) },
  { title: 'Refused', isNumber: true, render: (counts) => (counts.refused > 0 ? createBadge(formatCount(counts.refused), 'error') : '0') },
];
const SHARD_COLUMNS = [
  { title: 'Shard', render: (shard) => shard.shard },
  { title: 'State', render: describeShard },
  { title: 'Leader', render: (shard) => shard.leader || '–' },
  { title: 'Replicas', render: (shard) => shard.replicas.join(', ') },
  { title: 'Term', isNumber: true, render: (shard) => shard.term },
  { title: 'Pending', isNumber: true, render: (shard) => formatCount(shard.pending_count) },
  { title: 'Load', isNumber: true, render: (shard) => createMeter(shard.load) },
];
const HOST_COLUMNS = [
  { title: 'Host', render: (host) => host.host },
  { title: 'State', render: (host) => (host.connected ? createBadge('connected', 'ok') : createBadge('disconnected', 'error')) },
  { title: 'Services', render: (host) => formatList(host.services ?? [], 4) },
  { title: 'History', isNumber: true, render: (host) => host.connected && describeHistory(host) },
  { title: 'Pins', isNumber: true, render: (host) => host.connected && formatCount(host.pin_count) },
  { title: 'Pinned', isNumber: true, render: (host) => host.connected && `${(host.pinned_bytes / 1e6).toFixed(1)} MB` },
  { title: 'Pin pressure', isNumber: true, render: (host) => host.connected && createMeter(host.pin_pressure) },
];

function createMeter(share) {
  return [`${Math.round(100 * share)}%`, createElement('meter', { value: share, low: 0.5, high: 0.8, optimum: 0 })];
}

function describeCoordinator(node) {
  if (!node.reachable) return createBadge('unreachable', 'error');
  return node.ready ? createBadge('ready', 'ok') : [createBadge('not ready', 'warning'), node.reason];
}

function describeShard(shard) {
  if (!shard.leader) return createBadge('no leader', 'error');
  return shard.isDegraded ? createBadge('degraded', 'warning') : createBadge('healthy', 'ok');
}

function describeHistory(host) {
  return [!host.wrapped && createElement('span.muted', {}, 'buffer not full · '), formatDuration(1000 * host.history_s)];
}

/** Only a full buffer limits the history. */
function getHistoryLimit(host) {
  return host.connected && host.wrapped ? host.history_s : Number.MAX_VALUE;
}

function compareHostsByRisk(a, b) {
  return a.connected - b.connected || b.pin_pressure - a.pin_pressure || getHistoryLimit(a) - getHistoryLimit(b)
    || a.host.localeCompare(b.host, undefined, { numeric: true });
}

function createSection(title, content, control) {
  return createElement('section.card', {}, createElement('header', {}, createElement('h2', {}, title), control), content);
}

function createOverview({ coordinators, shards, hosts, triggers }) {
  const formatRatio = (items, predicate) => `${formatCount(items.filter(predicate).length)} of ${formatCount(items.length)}`;
  const formatSum = (field) => formatCount(triggers.reduce((sum, counts) => sum + counts[field], 0));
  const isReady = (name) => coordinators.some((node) => node.name === name && node.ready);
  const shortestHistory = Math.min(...hosts.map(getHistoryLimit));
  return [
    createElement('section.card.summary', {}, createFigures([
      ['Coordinators ready', formatRatio(coordinators, (node) => node.ready)],
      ['Shards with a leader', formatRatio(shards, (shard) => shard.leader)],
      ['Hosts connected', formatRatio(hosts, (host) => host.connected)],
      ['Shortest history', shortestHistory < Number.MAX_VALUE ? formatDuration(1000 * shortestHistory) : 'no buffer is full'],
      ['Triggers accepted', formatSum('accepted')],
      ['Triggers refused', formatSum('refused')],
    ])),
    createElement('div.columns', {},
      createSection('Coordinators', createTable(COORDINATOR_COLUMNS, coordinators)),
      createSection('Triggers since the coordinators started', createTable(TRIGGER_COLUMNS, triggers))),
    createSection('Shards', createTable(SHARD_COLUMNS, shards.map((shard) => ({ ...shard, isDegraded: !shard.replicas.every(isReady) })))),
  ];
}

function createHostTable(hosts, filterText) {
  const matches = hosts.filter((host) => `${host.host} ${host.services ?? ''}`.includes(filterText)).sort(compareHostsByRisk);
  return [
    createTable(HOST_COLUMNS, matches.slice(0, MAX_HOST_ROWS)),
    matches.length > MAX_HOST_ROWS && createElement('p.empty', {}, `${formatCount(matches.length - MAX_HOST_ROWS)} hosts with less risk are not shown.`),
  ];
}

async function loadStatus() {
  const status = await callAPI('status');
  for (const list of ['coordinators', 'shards', 'hosts', 'triggers']) status[list] ??= [];
  return status;
}

export async function showClusterPage(container) {
  document.title = 'Cluster · Retrace';
  let status = await loadStatus();
  const overview = createElement('div.stack');
  const hostTable = createElement('div');
  const filter = createElement('input', { type: 'search', placeholder: 'Filter by host or service', ariaLabel: 'Filter hosts' });
  const renderStatus = (notice) => {
    setChildren(overview, notice, createOverview(status));
    setChildren(hostTable, createHostTable(status.hosts, filter.value.trim()));
  };
  const refreshStatus = async () => {
    try {
      if (!document.hidden) status = await loadStatus();
      renderStatus();
    } catch (error) {
      renderStatus(createNotice('error', 'The values below are out of date', error.message));
    }
    setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
  };
  filter.addEventListener('input', () => renderStatus());
  setChildren(container, overview, createSection('Hosts', hostTable, filter));
  renderStatus();
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}
