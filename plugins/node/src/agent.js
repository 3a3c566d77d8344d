// Configuration of the local agent, and HTTP requests to it.
'use strict';

const { urlToHttpOptions } = require('node:url');
const { Connection } = require('./connection');

const LOOPBACK_HOSTS = ['localhost', '127.0.0.1', '[::1]'];
const OTLP_PORTS = ['4317', '4318'];

/** @typedef {{url: URL, bearerToken: string, maxQueueSize: number}} Config */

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
  const size = environment.RETRACE_MAX_QUEUE_SIZE?.trim() || '16384';
  if (!/^[1-9]\d{0,7}$/.test(size)) {
    throw new Error(`RETRACE_MAX_QUEUE_SIZE="${size}" is not an integer from 1 to 99999999`);
  }
  const bearerToken = environment.RETRACE_AGENT_TOKEN?.trim() ?? '';
  if (!/^[!-~]*$/.test(bearerToken)) throw new Error('RETRACE_AGENT_TOKEN is not one word of printable ASCII');
  return { url: new URL(url), bearerToken, maxQueueSize: Number(size) };
}

class AgentClient {
  /** @type {import('./connection').Connection[]} */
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

  /**
   * Reports whether `endpoint`, a URL or "host:port", is an OTLP listener of the agent.
   * @param {string} endpoint
   */
  hasEndpoint(endpoint) {
    const url = endpoint.includes('//') ? endpoint : `http://${endpoint}`;
    if (!URL.canParse(url)) return false;
    const other = new URL(url);
    /** @type {(key: 'hostname' | 'port', aliases: string[]) => boolean} */
    const isEquivalent = (key, aliases) =>
      other[key] === this.url[key] || (aliases.includes(other[key]) && aliases.includes(this.url[key]));
    return isEquivalent('hostname', LOOPBACK_HOSTS) && isEquivalent('port', OTLP_PORTS);
  }

  /**
   * POSTs `body`, or GETs if it is undefined. Only a trigger keeps the process alive.
   * @param {string} path
   * @param {string | Uint8Array} [body] A JSON string or protobuf bytes.
   */
  async sendRequest(path, body) {
    const isJson = typeof body === 'string';
    const content = isJson ? Buffer.from(body) : (body ?? Buffer.alloc(0));
    const head =
      `${body ? 'POST' : 'GET'} ${path} HTTP/1.0\r\n${this.#headers}` +
      `Content-Type: application/${isJson ? 'json' : 'x-protobuf'}\r\nContent-Length: ${content.length}\r\n\r\n`;
    this.#idleConnections = this.#idleConnections.filter(({ socket }) => socket.readyState === 'open');
    const connection = this.#idleConnections.pop() ?? new Connection(this.#options);
    connection.socket[isJson ? 'ref' : 'unref']();
    const response = await connection.sendRequest(Buffer.concat([Buffer.from(head), content]));
    this.#idleConnections.push(connection);
    return response;
  }
}

exports.AgentClient = AgentClient;
exports.readConfig = readConfig;
