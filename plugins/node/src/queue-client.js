// The socket of docs/formats/queue.md.
'use strict';

const { existsSync } = require('node:fs');
const { dirname, resolve: resolvePath } = require('node:path');
const { setTimeout: sleep } = require('node:timers/promises');
const { connectUntraced } = require('./connection');
const { logWarning } = require('./log');
const { QueueFile } = require('./queue-file');

/** @import { Socket } from 'node:net' */
/** @typedef {{code: string, message: string, stored?: boolean}} Outcome */
/** @typedef {{message: Buffer, sendCount: number, settle: (outcome?: Outcome) => void}} PendingTrigger */

const SOCKET_VERSION = 5;
const SMALL_NAMED_QUEUE = 0x41; // Up to 8 MiB.
const MAX_SERVICE_NAME_BYTES = 255;
const MAX_TRIGGER_NAME_BYTES = 128;
const [WAKEUP_MESSAGE, TRIGGER_MESSAGE, PROPAGATION_MESSAGE] = [1, 4, 0xff];
const [REPLY_BYTES, RESULT_BYTES] = [19, 9];
const MAX_PROPAGATION_BYTES = 16 << 20;
const [MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS] = [1, 50];
const MAX_FAILURE_AGE_MS = 10;
const PROBE_INTERVAL_MS = 1000;
const MAX_UNREAD_AGE_MS = 2000;
const TRIGGER_TIMEOUT_MS = 10_000;

const INVALID = { code: 'invalid', message: 'the trace ID or the name (1 to 128 bytes) is invalid' };
const UNKNOWN = { code: 'unavailable', message: 'the agent or the coordinator did not answer' };
/** @type {Record<number, Outcome | undefined>} */
const OUTCOMES = {
  1: { code: 'accepted', message: '', stored: true },
  2: { code: 'overloaded', message: 'the cluster is overloaded' },
  3: { code: 'storage_full', message: "the cluster's storage is full" },
  4: INVALID,
  6: { code: 'muted', message: 'the setting trigger_limits mutes this name' },
  7: { code: 'limited', message: 'this name is above its rate in trigger_limits' },
  8: { code: 'accepted', message: '' },
};

/** The queue will not work in this process. */
class UnusableError extends Error {}

class QueueClient {
  #agent;
  #recorder;
  #socketPath;
  #service;
  /** @type {Socket | undefined} Set after the handshake. */
  #connection;
  /** @type {QueueFile | undefined} */
  #file;
  #disconnectionTime = 0;
  /** @type {Map<string, PendingTrigger>} By trigger ID, which is also the request ID. */
  #pendingTriggers = new Map();

  /**
   * @param {import('./agent').AgentClient} agent
   * @param {import('./recorder').Recorder} recorder
   * @param {string} socketPath
   * @param {string} service
   */
  constructor(agent, recorder, socketPath, service) {
    this.#agent = agent;
    this.#recorder = recorder;
    this.#socketPath = socketPath;
    this.#service = Buffer.from(service).subarray(0, MAX_SERVICE_NAME_BYTES);
    recorder.wakeAgent = () => void this.#connection?.write(Buffer.of(WAKEUP_MESSAGE));
  }

  /** Keeps a connection. If it resolves, it has switched to OTLP, and the result is the cause. */
  async runWhileUsable() {
    let cause = `the directory of RETRACE_SOCKET=${this.#socketPath} is absent`;
    if (existsSync(`${dirname(this.#socketPath)}/`)) cause = await this.#maintainConnection().catch(String);
    this.#replaceFile(undefined);
    for (const { sendCount, settle } of this.#pendingTriggers.values()) settle(sendCount ? UNKNOWN : undefined);
    return cause;
  }

  /**
   * Resolves to undefined if the process uses OTLP. Its timer keeps the process alive.
   * @param {string} name
   * @param {string} traceId
   * @param {string} triggerId
   * @returns {Promise<Outcome | undefined>}
   */
  async sendTrigger(name, traceId, triggerId) {
    if (this.#recorder.transport === 'otlp') return undefined;
    const nameBytes = Buffer.from(typeof name === 'string' ? name : '');
    if (!/^[\da-f]{32}$/i.test(traceId) || nameBytes.length === 0 || nameBytes.length > MAX_TRIGGER_NAME_BYTES) return INVALID;
    const message = Buffer.concat([Buffer.of(TRIGGER_MESSAGE), Buffer.from(triggerId + triggerId + traceId, 'hex'), Buffer.of(nameBytes.length), nameBytes]);
    return new Promise((resolve) => {
      /** @param {Outcome} [outcome] */
      const settle = (outcome) => {
        clearTimeout(timer);
        this.#pendingTriggers.delete(triggerId);
        resolve(outcome);
      };
      const timer = setTimeout(settle, TRIGGER_TIMEOUT_MS, UNKNOWN);
      const pending = { message, sendCount: 0, settle };
      this.#pendingTriggers.set(triggerId, pending);
      this.#writeTrigger(pending);
    });
  }

  /** Gives up if this process has never had a queue and the agent answers only over HTTP. */
  async #maintainConnection() {
    let [delayMs, nextProbeTime, hasHttpAnswer] = [MIN_RETRY_DELAY_MS, 0, false];
    for (;;) {
      const startTime = performance.now();
      // An agent that creates the file after this attempt has failed would leave the mark to its successor.
      const hasPresenceFile = existsSync(`${this.#socketPath}.presence`);
      const error = await this.#runConnection();
      if (error instanceof UnusableError) return error.message;
      // After a blocked event loop an agent may be running again, and only its successor would see the mark.
      if (hasPresenceFile && performance.now() - startTime < MAX_FAILURE_AGE_MS) this.#recorder.presence.markFailedConnection();
      const cause = `no queue from RETRACE_SOCKET=${this.#socketPath}: ${error}`;
      if (this.#connection) {
        this.#connection = undefined;
        this.#disconnectionTime = performance.now();
        [delayMs, hasHttpAnswer] = [MIN_RETRY_DELAY_MS, false];
      } else if (hasHttpAnswer) {
        return `it gets ${cause}`;
      } else if (!this.#file && performance.now() >= nextProbeTime) {
        hasHttpAnswer = await this.#agent.fetchSettings();
        nextProbeTime = performance.now() + PROBE_INTERVAL_MS;
      }
      if (!hasHttpAnswer && delayMs === MAX_RETRY_DELAY_MS) logWarning(`has ${cause}`);
      await sleep(hasHttpAnswer ? MAX_RETRY_DELAY_MS : delayMs, undefined, { ref: false });
      delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS);
    }
  }

  /** @returns {Promise<unknown>} The cause of the connection's end. */
  #runConnection() {
    return new Promise((resolve) => {
      const socket = connectUntraced({ path: this.#socketPath }).unref();
      let received = Buffer.alloc(0);
      socket.on('error', resolve).on('close', () => resolve('the agent closed the connection'));
      socket.on('data', (chunk) => {
        try {
          received = Buffer.concat([received, Buffer.from(chunk)]);
          const readNext = () => (this.#connection === socket ? this.#readMessage(received) : this.#readReply(received, socket));
          for (let byteCount; (byteCount = readNext()) > 0; ) received = received.subarray(byteCount);
        } catch (error) {
          resolve(error);
          socket.destroy();
        }
      });
      const hello = Buffer.of(SOCKET_VERSION, 0, 0, 0, 0, 0, 0, 0, 0, SMALL_NAMED_QUEUE, this.#service.length, ...this.#service);
      hello.writeBigUInt64LE(this.#file?.id ?? 0n, 1);
      socket.write(hello);
    });
  }

  /**
   * Returns the size of the hello reply, or zero if it is incomplete.
   * @param {Buffer} received
   * @param {Socket} socket
   */
  #readReply(received, socket) {
    if (received[0] !== SOCKET_VERSION) throw new UnusableError(`the agent at ${this.#socketPath} is of an earlier release`);
    if (received.length < REPLY_BYTES) return 0;
    const byteCount = REPLY_BYTES + received.readUInt16LE(REPLY_BYTES - 2);
    if (received.length < byteCount) return 0;
    const queueId = received.readBigUInt64LE(1);
    const path = resolvePath(dirname(this.#socketPath), received.toString('utf8', REPLY_BYTES, byteCount));
    const file = queueId === this.#file?.id ? this.#file : openQueue(queueId, path);
    this.#connection = socket;
    if (file !== this.#file) this.#replaceFile(file);
    for (const pending of this.#pendingTriggers.values()) this.#writeTrigger(pending);
    return byteCount;
  }

  /**
   * Returns the size of the first message, or zero if it is incomplete.
   * @param {Buffer} received
   */
  #readMessage(received) {
    if (received.length < RESULT_BYTES) return 0;
    if (received[8] !== PROPAGATION_MESSAGE) {
      const pending = this.#pendingTriggers.get(received.toString('hex', 0, 8));
      const outcome = OUTCOMES[received[8]] ?? UNKNOWN;
      // The refusal of a repetition says nothing about the first attempt.
      pending?.settle(outcome.code === 'accepted' || pending.sendCount === 1 ? outcome : UNKNOWN);
      return RESULT_BYTES;
    }
    const length = Number(received.readBigUInt64LE(0));
    if (length > MAX_PROPAGATION_BYTES) throw new RangeError(`a propagation message has length=${length}`);
    if (received.length < RESULT_BYTES + length) return 0;
    this.#agent.loadPropagation(JSON.parse(received.toString('utf8', RESULT_BYTES, RESULT_BYTES + length)));
    return RESULT_BYTES + length;
  }

  /** @param {PendingTrigger} pending */
  #writeTrigger(pending) {
    if (!this.#connection) return;
    pending.sendCount++;
    this.#connection.write(pending.message);
  }

  /** @param {QueueFile | undefined} file */
  #replaceFile(file) {
    const previous = this.#file;
    this.#file = file;
    this.#agent.hasQueue = Boolean(file);
    this.#recorder.switchTransport(file);
    if (!previous) return;
    this.#recorder.reportLoss(this.#disconnectionTime - MAX_UNREAD_AGE_MS); // The agent may not have read its last records.
    previous.close();
  }
}

/**
 * @param {bigint} queueId
 * @param {string} path A secret, so no message has it.
 */
function openQueue(queueId, path) {
  try {
    return new QueueFile(queueId, path);
  } catch (error) {
    throw new UnusableError(`it cannot open its queue: ${Reflect.get(Object(error), 'code') ?? error}`);
  }
}

exports.QueueClient = QueueClient;
