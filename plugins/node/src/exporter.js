// A bounded queue of spans and records, and the loop that sends them to the agent in order.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { getHeapStatistics } = require('node:v8');
const { encodeRequest } = require('./encoder');
const { generateId } = require('./ids');
const { estimateSpanBytes } = require('./size');
const { setUnreported, watchWorkers } = require('./workers');

/** @import { tracing } from '@opentelemetry/sdk-node' */
/** @typedef {{span: tracing.ReadableSpan, byteCount: number}} QueuedSpan */
/** @typedef {QueuedSpan | string | (() => void)} Item A function is called once earlier items are delivered. */

const EXPORT_INTERVAL_MS = 150;
const SETTINGS_INTERVAL_MS = 5000;
const FLUSH_TIMEOUT_MS = 2000;
const RESOURCE_TIMEOUT_MS = 1000;
// A process that records after the SDK's shutdown sends watermarks until it has been idle for this long.
const EXITING_IDLE_TIMEOUT_MS = 5000;
const WARNING_INTERVAL_MS = 60_000;
// Added to the age in an L record. The record is repeated if its delivery takes longer.
const LOSS_MARGIN_MS = 1000;
const BATCH_ITEM_COUNT = 1024;
// Above its size limit, an agent can close the connection before the client reads the status.
const MAX_REQUEST_BYTES = 4_000_000;
// Queue capacity beyond maxQueueSize that only records may use, so that they can count the dropped spans.
const RECORD_RESERVE = 65_536;
const MIN_QUEUE_BYTES = 64 << 20;
const QUEUE_BYTES_PER_ITEM = 4096;
const MAX_HEAP_RATIO = 1 / 8;

const MARKER_CONTEXT = { traceId: '1'.padStart(32, '0'), spanId: '1'.padStart(16, '0'), traceFlags: 0 };
/** @type {Omit<tracing.ReadableSpan, 'attributes' | 'resource'>} */
const MARKER = {
  name: 'retrace.visits',
  instrumentationScope: { name: 'retrace.visits' },
  spanContext: () => MARKER_CONTEXT,
  kind: 0,
  status: { code: 0 },
  startTime: [0, 0],
  endTime: [0, 0],
  duration: [0, 0],
  ended: true,
  events: [],
  links: [],
  droppedAttributesCount: 0,
  droppedEventsCount: 0,
  droppedLinksCount: 0,
};

const readWatermark = () => Math.max(Math.floor(performance.now()), 1);
/** @type {(item: Item) => item is QueuedSpan} */
const isSpan = (item) => typeof item === 'object';
/** @type {(item: Item) => item is string} */
const isRecord = (item) => typeof item === 'string';
/** @param {Item[]} items */
const getSpans = (items) => items.filter(isSpan).map(({ span }) => span);
/** @param {Item[]} items */
const countSpanBytes = (items) => items.reduce((sum, item) => sum + (isSpan(item) ? item.byteCount : 0), 0);

class Exporter {
  resource = /** @type {tracing.ReadableSpan['resource']} */ ({ attributes: {} });
  /** @type {Item[]} */
  #queue = [];
  #maxQueueSize;
  #maxQueueBytes;
  #spanBytes = 0; // Of the spans that are queued or in flight.
  #processId = generateId();
  #sequence = 0;
  #watermark = readWatermark(); // Of the previous round.
  #isAttached = false; // The agent has accepted a request.
  /** @type {Promise<unknown> | undefined} */
  #resourceDetection;
  #finalExportTime = Infinity; // From when an empty round is the final export. Finite after a shutdown.
  #hasSentFinalExport = false;
  #lossTime = Infinity;
  #nextWarningTime = 0;
  #isExporting = false;
  #hasItemsInFlight = false;
  #isExportRequested = false;

  /**
   * @param {import('./agent').AgentClient} agent
   * @param {number} maxQueueSize
   */
  constructor(agent, maxQueueSize) {
    this.agent = agent;
    this.#maxQueueSize = maxQueueSize;
    this.#maxQueueBytes = Math.min(Math.max(MIN_QUEUE_BYTES, maxQueueSize * QUEUE_BYTES_PER_ITEM), getHeapStatistics().heap_size_limit * MAX_HEAP_RATIO);
    watchWorkers((lossTime) => {
      this.#lossTime = Math.min(this.#lossTime, lossTime);
    });
    void this.#pollSettings();
    void this.#exportQueue();
    setInterval(() => void this.#exportQueue(), EXPORT_INTERVAL_MS).unref();
  }

  /**
   * The SDK resolves asynchronous attributes only on request, which a stock exporter makes with its first sampled span.
   * @param {tracing.ReadableSpan['resource']} resource
   */
  detectResource(resource) {
    const detection = resource.waitForAsyncAttributes?.().catch(() => {}); // The SDK logs the error.
    this.#resourceDetection = Promise.race([detection, sleep(RESOURCE_TIMEOUT_MS, undefined, { ref: false })]);
  }

  /** @param {tracing.ReadableSpan} span */
  addSpan(span) {
    if (this.#queue.length >= this.#maxQueueSize) {
      this.#logWarning(`dropped spans: the queue holds RETRACE_MAX_QUEUE_SIZE=${this.#maxQueueSize}`);
      return;
    }
    const byteCount = estimateSpanBytes(span);
    if (this.#spanBytes + byteCount > this.#maxQueueBytes) {
      this.#logWarning(`dropped spans: the queue would hold more than ${this.#maxQueueBytes} bytes`);
      return;
    }
    this.#spanBytes += byteCount;
    const hasFullBatch = this.#queue.push({ span, byteCount }) >= BATCH_ITEM_COUNT || this.#spanBytes > MAX_REQUEST_BYTES;
    if (hasFullBatch && !this.#isExportRequested) void this.#exportQueue();
  }

  /** @param {string} line */
  addRecord(line) {
    if (!this.#isAttached) setUnreported(true);
    if (this.#queue.length < this.#maxQueueSize + RECORD_RESERVE) this.#queue.push(line);
    else this.#lossTime = Math.min(this.#lossTime, performance.now());
  }

  /**
   * Resolves to true once the agent has every item that is queued now, or to false after FLUSH_TIMEOUT_MS.
   * @returns {Promise<boolean>}
   */
  flush() {
    if (this.agent.isForeign) return Promise.resolve(false); // The service's own flush must not wait.
    return new Promise((resolve) => {
      const timer = setTimeout(resolve, FLUSH_TIMEOUT_MS, false); // It also keeps the process alive.
      if (this.#queue.length >= this.#maxQueueSize + RECORD_RESERVE) return;
      this.#queue.push(() => {
        clearTimeout(timer);
        resolve(true);
      });
      void this.#exportQueue();
    });
  }

  /** Delivers the queue, and then the final export in an empty round. */
  async flushBeforeExit() {
    this.#finalExportTime = 0;
    if (!(await this.flush())) return;
    this.#finalExportTime = 0; // The delivery has postponed it.
    await this.flush();
  }

  /** Sends the queue as the final export during process.exit(), unless the agent could then lack earlier items. */
  flushAtExit() {
    if (this.#hasItemsInFlight || this.#lossTime < Infinity || (this.#hasSentFinalExport && this.#queue.length === 0)) return;
    const body = this.#encodeItems(getSpans(this.#queue), this.#queue.filter(isRecord));
    if (body) this.agent.postBodyAtExit('/v1/traces', body);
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
    await undefined; // Encoding must not run inside the caller's span.end().
    while (this.#isExportRequested) {
      if (this.#spanBytes > 0) await this.#resourceDetection;
      this.#isExportRequested = false;
      try {
        await this.#exportRound();
      } catch (error) {
        // Such as a failed allocation. An unhandled rejection would end the service.
        this.#lossTime = Math.min(this.#lossTime, this.#watermark);
        this.#logWarning(`dropped a batch: ${error}`);
      }
    }
    this.#isExporting = false;
  }

  /** Delivers the items that are queued now. Only the last request advances the watermark. */
  async #exportRound() {
    const watermark = readWatermark();
    let itemCount = this.#queue.length;
    this.#hasItemsInFlight = itemCount > 0 || this.#lossTime < Infinity;
    for (; itemCount > BATCH_ITEM_COUNT; itemCount -= BATCH_ITEM_COUNT) {
      await this.#exportItems(BATCH_ITEM_COUNT);
    }
    await this.#exportItems(itemCount, watermark);
    this.#watermark = watermark;
    this.#hasItemsInFlight = false;
  }

  /**
   * @param {number} itemCount
   * @param {number} [watermark]
   */
  async #exportItems(itemCount, watermark) {
    const batch = this.#queue.splice(0, itemCount);
    try {
      await this.#exportBatch(batch, watermark);
    } finally {
      this.#spanBytes -= countSpanBytes(batch);
    }
  }

  /**
   * @param {Item[]} batch
   * @param {number} [watermark]
   * @returns {Promise<void>}
   */
  async #exportHalves(batch, watermark) {
    await this.#exportBatch(batch.slice(0, batch.length >> 1));
    await this.#exportBatch(batch.slice(batch.length >> 1), watermark);
  }

  /**
   * Delivers `batch`, except for each span that cannot be encoded or that the agent rejects.
   * @param {Item[]} batch
   * @param {number} [watermark] Undefined unless `batch` ends its round.
   */
  async #exportBatch(batch, watermark) {
    if (batch.length > 1 && countSpanBytes(batch) > MAX_REQUEST_BYTES) return this.#exportHalves(batch, watermark);
    const spans = getSpans(batch);
    const records = batch.filter(isRecord);
    const startTime = performance.now();
    const lossTime = this.#lossTime;
    this.#lossTime = Infinity;
    if (lossTime < Infinity) records.push(`L ${Math.ceil(startTime - lossTime + LOSS_MARGIN_MS)}\n`);
    let isDelivered = true;
    const hasItems = spans.length > 0 || records.length > 0;
    if (hasItems && this.#finalExportTime < Infinity) this.#finalExportTime = startTime + EXITING_IDLE_TIMEOUT_MS;
    if (hasItems || (watermark && startTime < this.#finalExportTime)) {
      records.push(`W ${watermark ?? this.#watermark}\n`);
      isDelivered = await this.#deliverRequest(spans, records);
      this.#hasSentFinalExport = false;
    } else if (watermark && !this.#hasSentFinalExport) {
      this.#hasSentFinalExport = await this.#deliverRequest([], []);
    }
    if (!isDelivered || performance.now() - startTime > LOSS_MARGIN_MS) {
      this.#lossTime = Math.min(this.#lossTime, lossTime);
    }
    if (isDelivered) {
      for (const item of batch) if (typeof item === 'function') item();
    } else if (batch.length > 1) {
      await this.#exportHalves(batch, watermark);
    }
  }

  /**
   * Returns the next request, or undefined if one of `spans` prevents it.
   * @param {tracing.ReadableSpan[]} spans
   * @param {string[]} records
   */
  #encodeItems(spans, records) {
    const attributes = { 'retrace.records': `H 1 ${this.#processId} ${++this.#sequence}\n${records.join('')}` };
    try {
      const body = encodeRequest([...spans, { ...MARKER, resource: this.resource, attributes }]);
      return spans.length > 0 && body.length > MAX_REQUEST_BYTES ? undefined : body;
    } catch (error) {
      this.#logWarning(`dropped a span that cannot be encoded: ${error}`);
      return undefined;
    }
  }

  /**
   * Repeats one request until the agent accepts it. Returns false if one of `spans` prevents that.
   * @param {tracing.ReadableSpan[]} spans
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
          this.#isAttached = true;
          setUnreported(false);
          return true;
        }
        this.#logWarning(`cannot export to ${this.agent.url.host}: status ${status}`);
        if (spans.length > 0 && (status === 400 || status === 413)) return false;
        minDelayMs = Math.max(retryAfterMs, status === 401 || status === 403 ? SETTINGS_INTERVAL_MS : 0);
      } catch (error) {
        this.#logWarning(`cannot export to ${this.agent.url.host}: ${error}`);
      }
      await sleep(Math.max(minDelayMs, this.agent.isForeign ? SETTINGS_INTERVAL_MS : EXPORT_INTERVAL_MS), undefined, { ref: false });
    }
  }

  /** @param {string} message */
  #logWarning(message) {
    if (performance.now() < this.#nextWarningTime) return;
    this.#nextWarningTime = performance.now() + WARNING_INTERVAL_MS;
    process.emitWarning(`Retrace ${message}`);
  }
}

exports.Exporter = Exporter;
