// Takes spans and lines from the service, which never waits for the agent. They go to the queue if there is one with space, and
// else to the backlog, which this module moves to the queue or Exporter sends as OTLP.
//
// Invariants: a record goes to the subqueue only while the backlog is empty, so both keep their order. Each visit is known to the
// agent from the subqueue, the lane, the word `backlog since` or Presence. Over OTLP it is known from VisitStream, if that is open.
'use strict';

const { setTimeout: sleep } = require('node:timers/promises');
const { Backlog } = require('./backlog');
const { MAX_SPAN_BYTES, Source, writeSpan } = require('./encoder');
const { logWarning } = require('./log');
const { Presence } = require('./presence');
const { ProtobufWriter } = require('./protobuf');
const { SPAN_OFFSET } = require('./queue-file');
const { VisitStream } = require('./visit-stream');
const { setUnreported } = require('./workers');

/** @import { Item } from './backlog' */
/** @import { QueueFile } from './queue-file' */
/** @typedef {import('@opentelemetry/sdk-node').tracing.ReadableSpan} ReadableSpan */

const RESOURCE_TIMEOUT_MS = 1000;
const [MIN_POLL_DELAY_MS, MAX_POLL_DELAY_MS] = [1, 50];
// A write first moves this many items, so that a backlog shrinks also while the event loop is blocked.
const ITEMS_PER_WRITE = 4;
const ITEMS_PER_POLL = 1024;

class Recorder {
  /** @type {'undecided' | 'queue' | 'otlp'} */
  transport = 'undecided';
  isAttached = false; // The agent would report the silent end of this thread.
  /** @type {Promise<unknown> | undefined} Set while the resource lacks its asynchronous attributes. Spans wait for it. */
  resourceDetection;
  onBacklog = () => {}; // It follows each item that waits for OTLP.
  wakeAgent = () => {};
  visitStream = new VisitStream();

  /** @type {QueueFile | undefined} */
  #file;
  #frame = new ProtobufWriter(MAX_SPAN_BYTES);
  /** @type {WeakMap<object, Source>} By scope. */
  #sources = new WeakMap();
  #wakeupPosition = 0; // Of the subqueue, at the latest wake-up of the agent.
  #waitingStartCount = 0; // Of the items with a startMs.
  #waitingSinceMs = 0; // At most the least startMs, or zero if there is none.
  #lossTime = Infinity; // On the monotonic clock. A queue has its own words.
  #isPolling = false;

  /** @param {import('./agent').Config} config */
  constructor({ maxQueueSize, socketPath }) {
    this.backlog = new Backlog(maxQueueSize);
    this.presence = new Presence(socketPath);
  }

  /**
   * The SDK resolves asynchronous attributes only on request, which a stock exporter makes with its first sampled span.
   * @param {ReadableSpan['resource']} resource
   */
  detectResource(resource) {
    if (!resource.asyncAttributesPending) return;
    const detection = resource.waitForAsyncAttributes?.().catch(() => {}); // The SDK logs the error.
    void detection?.then(() => (this.#sources = new WeakMap()));
    const timeout = sleep(RESOURCE_TIMEOUT_MS, undefined, { ref: false });
    this.resourceDetection = Promise.race([detection, timeout]).then(() => (this.resourceDetection = undefined));
  }

  /**
   * Records or drops `span`. The end of its visit counts it either way.
   * @param {ReadableSpan} span
   */
  addSpan(span) {
    const frame = this.#frame;
    try {
      const source = this.#findSource(span);
      frame.size = SPAN_OFFSET;
      writeSpan(frame, span);
      const file = this.#findDirectFile();
      if (file && !this.resourceDetection && file.writeSmallSpan(source, frame)) {
        this.#requestWakeup(file, file.wakeupBytes);
      } else if (this.backlog.canAddSpan(frame.size)) {
        this.#deferItem({ byteCount: frame.size - SPAN_OFFSET, span: { source, bytes: frame.copyBytes(SPAN_OFFSET) } });
      } else {
        logWarning(`dropped spans: its backlog has RETRACE_MAX_QUEUE_SIZE=${this.backlog.maxItemCount} items or ${this.backlog.maxBytes} bytes`);
      }
    } catch (error) {
      logWarning(`dropped a span: ${error}`);
    }
    if (frame.hasGrown()) this.#frame = new ProtobufWriter(MAX_SPAN_BYTES);
  }

  /**
   * @param {string} line
   * @param {boolean} isFirst It announces a visit.
   */
  addLine(line, isFirst = false) {
    try {
      if (this.#findDirectFile()?.subqueue.writeLine(line) || (isFirst && this.#file?.lane.writeLine(line))) return;
      if (!this.isAttached) setUnreported(true);
      if (line[0] === 'S') this.visitStream.writeLine(line);
      if (this.backlog.canAddLine()) this.#deferLine(line, isFirst);
      else if (!this.#file?.writeDropped(line)) this.reportLoss(performance.now());
    } catch (error) {
      this.#handleWriteError(error);
    }
  }

  /** @param {() => void} flush It is called once the agent or its queue has every earlier record, unless the backlog is full. */
  addFlush(flush) {
    if (this.#file && !this.backlog.first) flush();
    else if (this.backlog.canAddLine()) this.#deferItem({ byteCount: 0, flush });
  }

  /** @param {QueueFile} [file] The queue to continue in. With none, the transport is OTLP. */
  switchTransport(file) {
    this.#file = file;
    this.transport = file ? 'queue' : 'otlp';
    this.isAttached = Boolean(file);
    this.#wakeupPosition = 0;
    if (file) {
      file.setBacklogSince(this.#waitingSinceMs);
      this.reportLoss(this.takeLoss());
      setUnreported(false);
      void this.#pollBacklog();
    }
    this.presence.withdrawRecords();
  }

  /** @param {number} sinceTime Records of unknown traces were lost since this monotonic time. */
  reportLoss(sinceTime) {
    this.#lossTime = Math.min(this.#lossTime, sinceTime);
    if (!this.#file || this.#lossTime === Infinity) return;
    try {
      this.#file.reportLoss(Math.floor(Date.now() - (performance.now() - this.#lossTime)));
      this.#lossTime = Infinity;
    } catch (error) {
      logWarning(`cannot write to its queue: ${error}`);
    }
  }

  hasLoss() {
    return this.#lossTime < Infinity;
  }

  takeLoss() {
    const sinceTime = this.#lossTime;
    this.#lossTime = Infinity;
    return sinceTime;
  }

  /**
   * Moves items to the queue while they fit, and reports whether any has moved.
   * @param {number} maxCount
   */
  drainBacklog(maxCount) {
    const file = this.#file;
    let movedCount = 0;
    try {
      for (let item; file && movedCount < maxCount && (item = this.backlog.first); movedCount++) {
        if (!this.#moveItem(file, item)) {
          this.#requestWakeup(file, 1);
          break;
        }
      }
    } catch (error) {
      logWarning(`cannot write to its queue: ${error}`);
    }
    return movedCount > 0;
  }

  /** @param {unknown} error */
  #handleWriteError(error) {
    logWarning(`cannot write to its queue: ${error}`);
    this.reportLoss(performance.now());
  }

  /** @param {ReadableSpan} span */
  #findSource({ resource, instrumentationScope: scope }) {
    let source = this.#sources.get(scope);
    if (source?.origin !== resource) this.#sources.set(scope, (source = new Source(resource, scope)));
    return source;
  }

  /** Returns the queue if the next record may go there. */
  #findDirectFile() {
    if (this.#file && this.backlog.first) this.drainBacklog(ITEMS_PER_WRITE);
    return this.backlog.first ? undefined : this.#file;
  }

  /**
   * @param {string} line
   * @param {boolean} isFirst
   */
  #deferLine(line, isFirst) {
    const startMs = isFirst && this.transport !== 'otlp' ? Date.now() : 0;
    if (startMs && ++this.#waitingStartCount === 1) this.#setWaitingSince(startMs);
    this.#deferItem({ byteCount: line.length, line, startMs });
  }

  /** @param {Item} item */
  #deferItem(item) {
    this.backlog.addItem(item);
    if (this.transport === 'otlp') this.onBacklog();
    else if (this.transport === 'queue') void this.#pollBacklog();
    else if (!item.flush) this.presence.announceRecords();
  }

  /** The agent does not announce free space. */
  async #pollBacklog() {
    if (this.#isPolling) return;
    this.#isPolling = true;
    for (let delayMs = MIN_POLL_DELAY_MS; ; ) {
      delayMs = this.drainBacklog(ITEMS_PER_POLL) ? MIN_POLL_DELAY_MS : Math.min(2 * delayMs, MAX_POLL_DELAY_MS);
      if (!this.#file || !this.backlog.first) break;
      await sleep(delayMs, undefined, { ref: false });
    }
    this.#isPolling = false;
  }

  /**
   * @param {QueueFile} file
   * @param {Item} item The first one.
   */
  #moveItem(file, item) {
    if (item.span && (this.resourceDetection || !file.writeSpan(item.span.source, item.span.bytes))) return false;
    if (item.line && !file.subqueue.writeLine(item.line)) return false;
    this.backlog.removeItem(item);
    this.backlog.releaseItem(item);
    if (item.startMs) this.#setWaitingSince(--this.#waitingStartCount === 0 ? 0 : item.startMs);
    item.flush?.();
    this.#requestWakeup(file, file.wakeupBytes);
    return true;
  }

  /**
   * @param {QueueFile} file
   * @param {number} minBytes Since the previous wake-up.
   */
  #requestWakeup(file, minBytes) {
    if (file.subqueue.position - this.#wakeupPosition < minBytes) return;
    this.#wakeupPosition = file.subqueue.position;
    this.wakeAgent();
  }

  /** @param {number} unixMs */
  #setWaitingSince(unixMs) {
    this.#waitingSinceMs = unixMs;
    this.#file?.setBacklogSince(unixMs);
  }
}

exports.Recorder = Recorder;
