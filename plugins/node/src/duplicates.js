// Discards the spans of a stock OTLP exporter while it would send the agent uncounted copies.
'use strict';

const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const { urlToHttpOptions } = require('node:url');
const { connectUntraced } = require('./connection');
const { isCounted } = require('./visits');

/** @import { AgentClient } from './agent' */

const LOOPBACK_HOSTS = ['localhost', '127.0.0.1', '[::1]'];
const CONNECT_TIMEOUT_MS = 8000; // About as long as a stock exporter retries.
const CONNECT_INTERVAL_MS = 150;
const PROBE_TIMEOUT_MS = 2000;
const PROBE_INTERVAL_MS = 5000;
// A killed agent leaves a probe unanswered, but so does a TLS server, each time.
const MAX_UNANSWERED_PROBES = 4;
// HTTP/2: the preface, SETTINGS, and HEADERS that end the stream.
const IDENTIFY_REQUEST =
  'PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n' +
  '\0\0\0\x04\0\0\0\0\0' +
  '\0\0\x39\x01\x05\0\0\0\x01\x83\x86\x04\x17/retrace.Agent/Identify\x01\x09localhost\x0f\x10\x10application/grpc';
const FRAME_HEADER_BYTES = 9;
const [DATA_FRAME, RST_STREAM_FRAME] = [0, 3];
const [EXPORT_SUCCESS, EXPORT_FAILURE] = [0, 1];

/** @param {import('node:net').Socket} socket */
async function identifyAgent(socket) {
  socket.write(IDENTIFY_REQUEST, 'latin1');
  let frames = Buffer.alloc(0);
  for await (const chunk of socket) {
    frames = Buffer.concat([frames, chunk]);
    while (frames.length >= FRAME_HEADER_BYTES) {
      if (frames[0] !== 0 || frames[3] === RST_STREAM_FRAME) return false; // It is no HTTP/2, or refuses the request.
      const frameBytes = FRAME_HEADER_BYTES + frames.readUInt16BE(1);
      if (frames.length < frameBytes) break;
      const endsStream = frames[8] !== 0 && (frames.readUInt8(4) & 1) !== 0;
      if (frames[3] === DATA_FRAME || endsStream) return frames.toString('latin1', 0, frameBytes).endsWith('retrace-agent');
      frames = frames.subarray(frameBytes);
    }
  }
  throw new Error('the peer closed the connection');
}

class ProbeTimeoutError extends Error {}

/** @param {{host: string, port: number}} address */
async function openProbeSocket(address) {
  const socket = connectUntraced(address);
  socket.on('error', () => {}).setTimeout(PROBE_TIMEOUT_MS, () => socket.destroy(new ProbeTimeoutError(`no response in ${PROBE_TIMEOUT_MS} ms`)));
  await once(socket, 'connect');
  return socket;
}

/**
 * Reports whether the HTTP port of `agent` accepts a connection and leaves a request unanswered.
 * @param {AgentClient} agent
 */
async function isPaused(agent) {
  const socket = await openProbeSocket({ host: String(urlToHttpOptions(agent.url).hostname), port: Number(agent.url.port || 80) }).catch(() => {});
  if (!socket) return false;
  socket.write('HEAD / HTTP/1.0\r\n\r\n');
  await new Promise((resolve) => socket.once('data', resolve).once('close', resolve));
  return socket.destroy().errored instanceof ProbeTimeoutError;
}

class Endpoint {
  #agent;
  #address;
  #isGrpc;
  /** @type {boolean | undefined} Undefined until an answer, or MAX_UNANSWERED_PROBES. */
  #isAgent;
  #unansweredCount = 0;
  #nextProbeTime = 0;

  /**
   * @param {AgentClient} agent
   * @param {{host: string, port: number}} address
   * @param {boolean} isGrpc
   */
  constructor(agent, address, isGrpc) {
    this.#agent = agent;
    this.#address = address;
    this.#isGrpc = isGrpc;
  }

  /** A batch waits for the first connection here, because the stock exporter's retry could reach a starting agent. */
  async isVerifiedAgent() {
    const agent = this.#agent;
    agent.refreshStaleIdentity();
    if (agent.isForeign || (this.#isGrpc && agent.grpcPort !== undefined && agent.grpcPort !== this.#address.port)) return false;
    if (!this.#isGrpc && agent.grpcPort !== undefined) return true;
    const deadline = performance.now() + CONNECT_TIMEOUT_MS;
    while (performance.now() >= this.#nextProbeTime) {
      try {
        await this.#probePeer();
      } catch (error) {
        if (this.#isAgent !== undefined) break; // A peer that does not answer keeps the previous result.
        if (performance.now() > deadline) throw error;
        await sleep(CONNECT_INTERVAL_MS);
      }
    }
    return Boolean(this.#isAgent) && agent.grpcPort !== undefined;
  }

  async #probePeer() {
    const socket = await openProbeSocket(this.#address);
    let isAgent = Boolean(this.#isAgent);
    let isAnswered = false;
    try {
      isAgent = !this.#isGrpc || (await identifyAgent(socket));
      isAnswered = true;
      if (isAgent && this.#agent.grpcPort === undefined) await this.#agent.fetchSettings(true);
    } finally {
      const hasTimedOut = socket.destroy().errored instanceof ProbeTimeoutError;
      if (isAnswered || this.#isAgent !== undefined || (!(hasTimedOut && (await isPaused(this.#agent))) && ++this.#unansweredCount >= MAX_UNANSWERED_PROBES)) {
        [this.#isAgent, this.#nextProbeTime] = [isAgent, performance.now() + PROBE_INTERVAL_MS];
      }
    }
  }
}

/**
 * Wraps `exporter` if its endpoint may be `agent`.
 * @param {import('@opentelemetry/sdk-node').tracing.SpanExporter} exporter
 * @param {string} endpoint A URL or "host:port".
 * @param {boolean} isGrpc
 * @param {AgentClient} agent
 */
function wrapExporter(exporter, endpoint, isGrpc, agent) {
  const text = endpoint.includes('//') ? endpoint : `http://${endpoint}`;
  if (!URL.canParse(text)) return;
  const url = new URL(text);
  const port = Number(url.port || (url.protocol === 'https:' ? 443 : 80));
  const isSameHost = url.hostname === agent.url.hostname || [url, agent.url].every(({ hostname }) => LOOPBACK_HOSTS.includes(hostname));
  if (!isSameHost || (!isGrpc && port !== Number(agent.url.port || 80))) return;
  const peer = new Endpoint(agent, { host: String(urlToHttpOptions(url).hostname), port }, isGrpc);
  const exportSpans = exporter.export.bind(exporter);
  exporter.export = (spans, callback) => {
    const uncounted = spans.filter((span) => !isCounted(span)); // The plug-in does not send these.
    /** @param {Parameters<typeof callback>[0]} result Of the counted spans. */
    const exportUncounted = (result) =>
      uncounted.length === 0 ? callback(result) : exportSpans(uncounted, (other) => callback(result.code === EXPORT_SUCCESS ? other : result));
    void peer
      .isVerifiedAgent()
      .then(
        (isAgent) => (isAgent ? exportUncounted({ code: EXPORT_SUCCESS }) : exportSpans(spans, callback)),
        (error) => exportUncounted({ code: EXPORT_FAILURE, error }),
      )
      .catch((error) => callback({ code: EXPORT_FAILURE, error }));
  };
}

exports.wrapExporter = wrapExporter;
