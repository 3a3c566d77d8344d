// The tables of the cluster page.

import { createBadge } from './components.js';
import { createElement } from './dom.js';
import { formatCount, formatDuration, formatList, formatTimeOfDay } from './format.js';
import { quoteValue } from './search-form.js';
import { TableCard } from './table.js';

/** @template Row @param {string} title @param {(row: Row) => string} getText @returns {Column<Row>} */
function createTextColumn(title, getText) {
  return { title, isFreeText: true, getSortKey: getText, render: (row) => getText(row) || '–' };
}

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => number | false} getNumber Returns false for a value that is not known.
 * @param {(value: number, row: Row) => Child} renderNumber
 * @returns {Column<Row>}
 */
function createNumberColumn(title, getNumber, renderNumber = formatCount) {
  /** @param {Row} row */
  const getSortKey = (row) => (getNumber(row) === false ? -1 : Number(getNumber(row)));
  return { title, isNumber: true, getSortKey, render: (row) => (getSortKey(row) < 0 ? '–' : renderNumber(getSortKey(row), row)) };
}

/** @param {number} share */
function createMeter(share) {
  return [`${Math.round(100 * share)}%`, createElement('meter', { value: share, low: 0.5, high: 0.8, optimum: 0, ariaHidden: true })];
}

/** @returns {TableCard<TriggerCounts>} */
export function createTriggerTable() {
  /** @type {Column<TriggerCounts>[]} */
  const columns = [
    {
      title: 'Name',
      isFreeText: true,
      getSortKey: ({ name }) => name,
      render: ({ name }) => (name === '(other)' ? 'Names past the limit of the counters'
        : createElement('a', { href: `/?${new URLSearchParams({ trigger: quoteValue(name) })}` }, name)),
    },
    createNumberColumn('Accepted/s', (counts) => counts.accepted_per_s),
    createNumberColumn('Refused/s', (counts) => counts.refused_per_s, (rate) => (rate > 0 ? createBadge(formatCount(rate), 'error') : '0')),
    createNumberColumn('Limited/s', (counts) => counts.limited_per_s,
      (rate, counts) => [counts.muted_per_s > 0 && createElement('span.muted', {}, 'muted · '), formatCount(rate)]),
    createNumberColumn('Accepted', (counts) => counts.accepted),
    createNumberColumn('Refused', (counts) => counts.refused),
    createNumberColumn('Limited', (counts) => counts.limited),
  ];
  return new TableCard({ title: 'Triggers', columns, pageSize: 10, emptyText: 'No trigger has arrived yet.', getFilterText: ({ name }) => name });
}

/** @returns {TableCard<Unresolved>} */
export function createUnresolvedTable() {
  /** @type {Column<Unresolved>[]} */
  const columns = [
    {
      title: 'Destination or service',
      isFreeText: true,
      getSortKey: (entry) => entry.name,
      render: (entry) => createElement('a', { href: `/traces/${entry.example_trace_id}` }, entry.name || '(unknown)'),
    },
    { title: 'Setting that declares it', getSortKey: (entry) => entry.setting, render: (entry) => createElement('code', {}, entry.setting) },
    createNumberColumn('Gaps in 10 min', (entry) => entry.count),
  ];
  const emptyText = 'No recent trace has a call without a callee or a span without its parent.';
  return new TableCard({
    title: 'Unresolved', columns, pageSize: 10, emptyText, getFilterText: ({ name }) => name, getKey: ({ name, setting }) => `${setting} ${name}`,
  });
}

/** Returns the counts of triggers that the host's rules dropped, by reason. @param {AgentStatus} host @returns {[string, number][]} */
function listRuleDrops(host) {
  return Object.entries(host.rule_drops).flatMap(([reason, count]) => (typeof count === 'number' && count > 0 ? [[reason, count]] : []));
}

/** The last heartbeat of a silent host says what is lost unless it returns. @param {AgentStatus} host */
function hasKnownPins(host) {
  return host.connected || (host.pin_count > 0 && (!host.left || host.expired));
}

/** @returns {TableCard<AgentStatus>} */
export function createHostTable() {
  /** @type {Column<AgentStatus>[]} */
  const columns = [
    createTextColumn('Host', (host) => host.host),
    { title: 'State', getSortKey: (host) => Number(host.connected), render: describeHost },
    createNumberColumn('History', (host) => host.connected && host.history_s,
      (seconds, host) => [!host.wrapped && createElement('span.muted', {}, 'not full · '), formatDuration(1000 * seconds)]),
    createNumberColumn('Last heard', (host) => host.last_heard_at !== undefined && Date.parse(host.last_heard_at), formatTimeOfDay),
    { title: 'Services', isFreeText: true, getSortKey: (host) => host.services[0] ?? '', render: (host) => formatList(host.services, 3) },
    createNumberColumn('Pins', (host) => hasKnownPins(host) && host.pin_count),
    createNumberColumn('Deferred pins', (host) => hasKnownPins(host) && host.waiting_pin_count),
    createNumberColumn('Pinned', (host) => host.connected && host.pinned_bytes, (bytes) => `${formatCount(bytes / 1e6)} MB`),
    createNumberColumn('Pin pressure', (host) => host.connected && host.pin_pressure, createMeter),
    createNumberColumn('Rule drops', (host) => listRuleDrops(host).reduce((sum, [, count]) => sum + count, 0),
      (_, host) => listRuleDrops(host).map(([reason, count]) => `${formatCount(count)} ${reason.replace('_', ' ')}`).join(', ') || '0'),
    createTextColumn('Version', (host) => host.version),
    createNumberColumn('Settings', (host) => host.connected && host.settings_revision),
  ];
  return new TableCard({ title: 'Hosts', columns, pageSize: 25, emptyText: 'No agent has connected yet.', getFilterText: (host) => `${host.host} ${host.services} ${host.version}` });
}

/** Returns one row for each of the heaviest services of each connected host, by descending rate. @param {AgentStatus[]} hosts */
export function listServiceUsages(hosts) {
  const rows = hosts.flatMap(({ host, connected, heaviest_services: usages }) => (connected && usages ? usages.map((usage) => ({ ...usage, host })) : []));
  return rows.sort((a, b) => b.bytes_per_s - a.bytes_per_s);
}

/** @returns {TableCard<ServiceUsage & { host: string }>} */
export function createServiceTable() {
  /** @type {Column<ServiceUsage & { host: string }>[]} */
  const columns = [
    { title: 'Service', isFreeText: true, getSortKey: ({ name }) => name, render: ({ name }) => name },
    createTextColumn('Host', (usage) => usage.host),
    createNumberColumn('Spans', (usage) => usage.bytes_per_s, (rate) => `${formatCount(rate / 1e3)} KB/s`),
    createNumberColumn('History', (usage) => usage.history_s, (seconds) => formatDuration(1000 * seconds)),
  ];
  const getText = (/** @type {ServiceUsage & { host: string }} */ { name, host }) => `${name} ${host}`;
  return new TableCard({
    title: 'Heaviest services by host', columns, pageSize: 10, emptyText: 'No host has had a span in the last 10 minutes.', getFilterText: getText, getKey: getText,
  });
}

/** @param {AgentStatus} host */
function describeHost(host) {
  if (host.connected) return createBadge('connected', 'ok');
  if (host.expired) return createBadge('expired', 'error');
  return host.left ? createBadge('left the fleet') : createBadge('disconnected', 'error');
}

/** @returns {TableCard<CoordinatorStatus>} */
export function createCoordinatorTable() {
  /** @type {Column<CoordinatorStatus>[]} */
  const columns = [
    createTextColumn('Name', (node) => node.name),
    { title: 'State', isFreeText: true, getSortKey: (node) => Number(node.reachable) + Number(node.ready), render: describeCoordinator },
    createTextColumn('Address', (node) => node.address),
    createTextColumn('Zone', (node) => node.zone ?? ''),
    createTextColumn('Version', (node) => node.version),
    createNumberColumn('Settings', (node) => node.reachable && node.settings_revision),
  ];
  return new TableCard({ title: 'Coordinators', columns, pageSize: 10, emptyText: 'The cluster is not initialized.', getFilterText: (node) => `${node.name} ${node.address}` });
}

/** @param {CoordinatorStatus} node */
function describeCoordinator(node) {
  if (!node.reachable) return createBadge('unreachable', 'error');
  if (!node.ready) return [createBadge('not ready', 'warning'), node.reason];
  return node.shed_share > 0 ? [createBadge('slow', 'warning'), `sheds ${Math.round(100 * node.shed_share)}% of its work`] : createBadge('ready', 'ok');
}

/** @typedef {ShardStatus & {state: string, severity: Severity}} ShardRow */

/** @returns {TableCard<ShardRow>} */
export function createShardTable() {
  /** @type {Column<ShardRow>[]} */
  const columns = [
    createTextColumn('Shard', (shard) => String(shard.shard)),
    { title: 'State', getSortKey: (shard) => shard.state, render: (shard) => createBadge(shard.state, shard.severity) },
    createTextColumn('Leader', (shard) => shard.leader),
    createTextColumn('Replicas', (shard) => shard.replicas.join(', ')),
    createNumberColumn('Term', (shard) => shard.leader !== '' && shard.term),
    createNumberColumn('Pending', (shard) => shard.leader !== '' && shard.pending_count),
    createNumberColumn('Deferred', (shard) => shard.leader !== '' && shard.deferred_count),
    createNumberColumn('Time to drain', (shard) => shard.deferred_count > 0 && shard.drain_s, (seconds) => formatDuration(1000 * seconds)),
    createNumberColumn('Load', (shard) => shard.leader !== '' && shard.load, createMeter),
  ];
  return new TableCard({ title: 'Shards', columns, pageSize: 10, emptyText: 'The cluster is not initialized.', getFilterText: (shard) => `${shard.shard} ${shard.replicas}` });
}
