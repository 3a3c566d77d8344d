// Configuration of the local agent, and HTTP requests to it.
'use strict';

const { resolve: resolvePath } = require('node:path');
const { urlToHttpOptions } = require('node:url');
const { Connection } = require('./connection');

const SETTINGS_INTERVAL_MS = 5000;

/** @typedef {{url: URL, bearerToken: string, maxQueueSize: number, socketPath: string}} Config maxQueueSize is 0 for the default. */

/**
 * Reads the RETRACE_* variables, and throws for an invalid one.
 * @param {NodeJS.ProcessEnv} environment
 * @returns {Config}
 */
function readConfig(environment) {
  const url = environment.RETRACE_AGENT_URL?.trim() || 'http://127.0.0.1:4318';
  if (!/^http:\/\//i.test(url) || !URL.canParse(url)) {
    throw new Error(`RETRACE_AGENT_URL="${url}" is not of the form http://HOST:PORT`);
  }
  const size = environment.RETRACE_MAX_QUEUE_SIZE?.trim() ?? '';
  if (!/^([1-9]\d{0,7})?$/.test(size)) {
    throw new Error(`RETRACE_MAX_QUEUE_SIZE="${size}" is not an integer from 1 to 99999999`);
  }
  const bearerToken = environment.RETRACE_AGENT_TOKEN?.trim() ?? '';
  if (!/^[!-~]*$/.test(bearerToken)) throw new Error('RETRACE_AGENT_TOKEN is not one word of printable ASCII');
  const socketPath = resolvePath(environment.RETRACE_SOCKET?.trim() || '/run/retrace/agent.sock');
  return { url: new URL(url), bearerToken, maxQueueSize: Number(size), socketPath };
}

/** It posts nothing on a connection until the peer has proved there that it is an agent. */
class AgentClient {
  // The latest answer to GET /api/v1/propagation.
  token = '';
  /** @type {RegExp | undefined} */
  externalAddresses;
  isForeign = false; // The latest peer did not prove that it is an agent.
  /** @type {number | undefined} Undefined unless the latest peer was an agent. */
  grpcPort;
  hasQueue = false; // The socket supplies token and externalAddresses.

  #nextIdentityTime = Infinity;
  /** @type {Connection[]} */
  #idleConnections = [];
  #options;
  #headers;

  /** @param {Config} config */
  constructor({ url, bearerToken }) {
    this.url = url;
    const { hostname, port } = urlToHttpOptions(url);
    this.#options = { host: String(hostname), port: Number(port ?? 80) };
    this.#headers = `Host: ${url.host}\r\nConnection: keep-alive\r\n`;
    if (bearerToken) this.#headers += `Authorization: Bearer ${bearerToken}\r\n`;
  }

  /** Reports whether an agent has answered. */
  async fetchSettings(keepsProcessAlive = false) {
    try {
      const connection = await this.#verifyPeer(this.#takeIdleConnection() ?? new Connection(this.#options), keepsProcessAlive);
      connection.socket.unref();
      this.#idleConnections.push(connection);
      return true;
    } catch {
      return false; // The next export reports the cause.
    }
  }

  /** Asks in the background who listens at the HTTP address, which only the OTLP exporter polls. */
  refreshStaleIdentity() {
    if (!this.hasQueue || performance.now() < this.#nextIdentityTime) return;
    this.#nextIdentityTime = performance.now() + SETTINGS_INTERVAL_MS;
    void this.fetchSettings();
  }

  /** @param {{token: string, external_addresses: string}} fields A message of the socket. A restarting agent first sends one with no token. */
  loadPropagation({ token, external_addresses: pattern }) {
    if (token) [this.token, this.externalAddresses] = [token, pattern ? new RegExp(pattern) : undefined];
  }

  /**
   * Only a trigger keeps the process alive.
   * @param {string} path
   * @param {string | Uint8Array} body A JSON string or protobuf bytes.
   */
  async postBody(path, body) {
    const isTrigger = typeof body === 'string';
    const connection = this.#takeIdleConnection() ?? (await this.#verifyPeer(new Connection(this.#options), isTrigger));
    connection.socket[isTrigger ? 'ref' : 'unref']();
    const response = await connection.sendRequest(this.#formatRequest(`POST ${path}`, body));
    connection.socket.unref();
    this.#idleConnections.push(connection);
    return response;
  }

  /**
   * Asks on a new connection that it become the visit stream of this thread. The caller owns the socket.
   * @param {string} processId
   */
  async requestVisitStream(processId) {
    const connection = await this.#verifyPeer(new Connection(this.#options), false);
    const { socket } = connection;
    const body = JSON.stringify({ process: processId, address: socket.localAddress, port: socket.localPort });
    return { socket, ...(await connection.sendRequest(this.#formatRequest('POST /api/v1/visits', body))) };
  }

  /**
   * Writes a request to a verified connection, if one is idle, when the event loop will not run again.
   * @param {string} path
   * @param {Uint8Array} body
   */
  postBodyAtExit(path, body) {
    this.#takeIdleConnection()?.socket.write(this.#formatRequest(`POST ${path}`, body)); // libuv tries to write at once.
  }

  #takeIdleConnection() {
    this.#idleConnections = this.#idleConnections.filter(({ socket }) => socket.readyState === 'open');
    return this.#idleConnections.pop();
  }

  /**
   * Updates the settings and returns `connection`, or throws unless its peer is an agent.
   * @param {Connection} connection
   * @param {boolean} keepsProcessAlive
   */
  async #verifyPeer(connection, keepsProcessAlive) {
    connection.socket[keepsProcessAlive ? 'ref' : 'unref']();
    const { status, body } = await connection.sendRequest(this.#formatRequest('GET /api/v1/propagation', ''));
    this.#nextIdentityTime = performance.now() + SETTINGS_INTERVAL_MS;
    try {
      const { token, external_addresses: pattern, grpc_port: grpcPort } = JSON.parse(body);
      if (typeof token !== 'string' || typeof pattern !== 'string') throw new TypeError('token or external_addresses is absent');
      const externalAddresses = pattern ? new RegExp(pattern) : undefined;
      if (!this.hasQueue) [this.token, this.externalAddresses] = [token, externalAddresses];
      [this.grpcPort, this.isForeign] = [Number(grpcPort), false];
      return connection;
    } catch (cause) {
      connection.socket.destroy();
      if (status >= 500) throw new Error(`status ${status}`, { cause });
      if (!this.hasQueue) this.token = '';
      [this.grpcPort, this.isForeign] = [undefined, true];
      throw new Error(`the peer is not a Retrace agent, or refuses RETRACE_AGENT_TOKEN: GET /api/v1/propagation has status ${status}`, { cause });
    }
  }

  /**
   * @param {string} target
   * @param {string | Uint8Array} body
   */
  #formatRequest(target, body) {
    const [type, content] = typeof body === 'string' ? ['json', Buffer.from(body)] : ['x-protobuf', body];
    const head = `${target} HTTP/1.0\r\n${this.#headers}Content-Type: application/${type}\r\nContent-Length: ${content.length}\r\n\r\n`;
    return Buffer.concat([Buffer.from(head), content]);
  }
}

exports.AgentClient = AgentClient;
exports.SETTINGS_INTERVAL_MS = SETTINGS_INTERVAL_MS;
exports.readConfig = readConfig;
