// Starts the transport, and sends the backlog in order as OTLP if there is no queue.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { isMainThread } = require('node:worker_threads');
const { SETTINGS_INTERVAL_MS } = require('./agent');
const { encodeRequest } = require('./encoder');
const { generateId } = require('./ids');
const { logWarning } = require('./log');
const { QueueClient } = require('./queue-client');
const { Recorder } = require('./recorder');
const { readWatermark } = require('./visit-stream');
const { setUnreported, watchWorkers } = require('./workers');

/** @import { Item } from './backlog' */
/** @typedef {NonNullable<Item['span']>} EncodedSpan */

const EXPORT_INTERVAL_MS = 150;
const FLUSH_TIMEOUT_MS = 2000;
// A process that records after the SDK's shutdown sends watermarks until it has been idle for this long.
const EXITING_IDLE_TIMEOUT_MS = 5000;
// Added to the age in an L record. The record is repeated if its delivery takes longer.
const LOSS_MARGIN_MS = 1000;
const BATCH_ITEM_COUNT = 1024;
// Above its size limit, an agent can close the connection before the client reads the status.
const MAX_REQUEST_BYTES = 4_000_000;

/** @param {Item[]} items */
const getSpans = (items) => items.flatMap(({ span }) => span ?? []);
/** @param {Item[]} items */
const getLines = (items) => items.flatMap(({ line }) => line ?? []);

class Exporter {
  #backlog;
  #processId = generateId();
  #sequence = 0;
  #watermark = readWatermark(); // Of the previous round.
  #finalExportTime = Infinity; // From when an empty round is the final export. Finite after a shutdown.
  #hasSentFinalExport = false;
  #isExporting = false;
  #hasItemsInFlight = false;
  #isExportRequested = false;

  /**
   * @param {import('./agent').AgentClient} agent
   * @param {import('./agent').Config} config
   * @param {import('@opentelemetry/sdk-node').tracing.ReadableSpan['resource']} resource
   */
  constructor(agent, config, resource) {
    this.agent = agent;
    this.recorder = new Recorder(config);
    this.#backlog = this.recorder.backlog;
    const service = resource.getRawAttributes().find(([key, value]) => key === 'service.name' && typeof value === 'string')?.[1];
    this.queue = new QueueClient(agent, this.recorder, config.socketPath, String(service));
    this.recorder.detectResource(resource);
    watchWorkers((lossTime) => this.recorder.reportLoss(lossTime));
    void this.queue.runWhileUsable().then((cause) => this.#startExports(cause), logWarning);
  }

  /**
   * Resolves to true once the agent or its queue has every earlier record, or to false after FLUSH_TIMEOUT_MS.
   * @returns {Promise<boolean>}
   */
  flush() {
    if (this.agent.isForeign && this.recorder.transport !== 'queue') return Promise.resolve(false); // The service's own flush must not wait.
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, FLUSH_TIMEOUT_MS, false); // It also keeps the process alive.
      this.recorder.addFlush(() => {
        clearTimeout(timer);
        resolve(true);
      });
      if (this.recorder.transport === 'otlp') void this.#exportQueue();
    });
  }

  /** Delivers the backlog. Over OTLP, the final export follows in an empty round. */
  async flushBeforeExit() {
    this.#finalExportTime = 0;
    if (!(await this.flush())) return;
    this.#finalExportTime = 0; // The delivery has postponed it.
    await this.flush();
  }

  /** Delivers the backlog during process.exit(). Over OTLP it is the final export, unless the agent could then lack earlier items. */
  flushAtExit() {
    this.recorder.resourceDetection = undefined;
    this.recorder.drainBacklog(Infinity);
    this.recorder.presence.markFailedConnection();
    const mayLackItems = this.#hasItemsInFlight || this.recorder.hasLoss();
    if (this.recorder.transport !== 'otlp' || mayLackItems || (this.#hasSentFinalExport && !this.#backlog.first)) return;
    const items = this.#backlog.takeItems(Infinity, MAX_REQUEST_BYTES);
    const body = this.#encodeItems(getSpans(items), getLines(items));
    if (body && !this.#backlog.first) this.agent.postBodyAtExit('/v1/traces', body);
  }

  /** @param {string} cause */
  #startExports(cause) {
    if (isMainThread) process.emitWarning(`Retrace uses OTLP to ${this.agent.url.host}, which costs more: ${cause}`);
    this.recorder.onBacklog = () => {
      const hasFullBatch = this.#backlog.itemCount >= BATCH_ITEM_COUNT || this.#backlog.byteCount > MAX_REQUEST_BYTES;
      if (hasFullBatch && !this.#isExportRequested) void this.#exportQueue();
    };
    void this.agent.fetchSettings();
    void this.#pollSettings();
    void this.#exportQueue();
    setInterval(() => void this.#exportQueue(), EXPORT_INTERVAL_MS).unref();
  }

  async #pollSettings() {
    for (;;) {
      await sleep(this.agent.token || this.agent.isForeign ? SETTINGS_INTERVAL_MS : EXPORT_INTERVAL_MS, undefined, { ref: false });
      await this.agent.fetchSettings();
    }
  }

  async #exportQueue() {
    this.#isExportRequested = true;
    if (this.#isExporting) return;
    this.#isExporting = true;
    await undefined; // A request must not start inside the caller's span.end().
    while (this.#isExportRequested) {
      if (this.#backlog.first) await this.recorder.resourceDetection;
      this.#isExportRequested = false;
      try {
        await this.#exportRound();
        void this.recorder.visitStream.maintainConnection(this.agent, this.#processId);
      } catch (error) {
        // Such as a failed allocation. An unhandled rejection would end the service.
        this.recorder.reportLoss(this.#watermark);
        logWarning(`dropped a batch: ${error}`);
      }
    }
    this.#isExporting = false;
  }

  /** Delivers the items that are queued now. Only the last request advances the watermark. */
  async #exportRound() {
    const watermark = readWatermark();
    let { itemCount } = this.#backlog;
    this.#hasItemsInFlight = itemCount > 0 || this.recorder.hasLoss();
    do {
      const batch = this.#backlog.takeItems(Math.min(itemCount, BATCH_ITEM_COUNT), MAX_REQUEST_BYTES);
      itemCount = batch.length > 0 ? itemCount - batch.length : 0;
      try {
        await this.#exportBatch(batch, itemCount === 0 ? watermark : undefined);
      } finally {
        for (const item of batch) this.#backlog.releaseItem(item);
      }
    } while (itemCount > 0);
    this.#watermark = watermark;
    this.#hasItemsInFlight = false;
  }

  /**
   * Delivers `batch`, except for each span that is too large or that the agent rejects.
   * @param {Item[]} batch
   * @param {number} [watermark] Undefined unless `batch` ends its round.
   */
  async #exportBatch(batch, watermark) {
    const spans = getSpans(batch);
    const records = getLines(batch);
    const startTime = performance.now();
    const lossTime = this.recorder.takeLoss();
    if (lossTime < Infinity) records.push(`L ${Math.ceil(startTime - lossTime + LOSS_MARGIN_MS)}`);
    let isDelivered = true;
    const hasItems = spans.length > 0 || records.length > 0;
    if (hasItems && this.#finalExportTime < Infinity) this.#finalExportTime = startTime + EXITING_IDLE_TIMEOUT_MS;
    if (hasItems || (watermark && startTime < this.#finalExportTime)) {
      records.push(`W ${watermark ?? this.#watermark}`);
      isDelivered = await this.#deliverRequest(spans, records);
      this.#hasSentFinalExport = false;
    } else if (watermark && !this.#hasSentFinalExport) {
      this.#hasSentFinalExport = await this.#deliverRequest([], []);
    }
    if (!isDelivered || performance.now() - startTime > LOSS_MARGIN_MS) this.recorder.reportLoss(lossTime);
    if (isDelivered) {
      for (const { flush } of batch) flush?.();
    } else if (batch.length > 1) {
      await this.#exportBatch(batch.slice(0, batch.length >> 1));
      await this.#exportBatch(batch.slice(batch.length >> 1), watermark);
    }
  }

  /**
   * Returns the next request, or undefined if one of `spans` prevents it.
   * @param {EncodedSpan[]} spans
   * @param {string[]} records
   */
  #encodeItems(spans, records) {
    const body = encodeRequest(spans, [`H 1 ${this.#processId} ${++this.#sequence}`, ...records, ''].join('\n'));
    return spans.length > 0 && body.length > MAX_REQUEST_BYTES ? undefined : body;
  }

  /**
   * Repeats one request until the agent accepts it. Returns false if one of `spans` prevents that.
   * @param {EncodedSpan[]} spans
   * @param {string[]} records
   */
  async #deliverRequest(spans, records) {
    const body = this.#encodeItems(spans, records);
    if (!body) return false;
    for (;;) {
      let minDelayMs = 0;
      try {
        const { status, retryAfterMs } = await this.agent.postBody('/v1/traces', body);
        if (status === 200) {
          this.recorder.isAttached = true;
          setUnreported(false);
          return true;
        }
        logWarning(`cannot export to ${this.agent.url.host}: status ${status}`);
        if (spans.length > 0 && (status === 400 || status === 413)) return false;
        minDelayMs = Math.max(retryAfterMs, status === 401 || status === 403 ? SETTINGS_INTERVAL_MS : 0);
      } catch (error) {
        logWarning(`cannot export to ${this.agent.url.host}: ${error}`);
      }
      await sleep(Math.max(minDelayMs, this.agent.isForeign ? SETTINGS_INTERVAL_MS : EXPORT_INTERVAL_MS), undefined, { ref: false });
    }
  }
}

exports.Exporter = Exporter;
