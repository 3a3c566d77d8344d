// Configuration of the local agent, and HTTP requests to it.
'use strict';

const { Agent, request } = require('node:http');
const { urlToHttpOptions } = require('node:url');
const { ROOT_CONTEXT, context } = require('@opentelemetry/api');
const { core } = require('@opentelemetry/sdk-node');

const REQUEST_TIMEOUT_MS = 12_000; // The agent answers within 10 s.
const LOOPBACK_HOSTS = ['localhost', '127.0.0.1', '[::1]'];
const OTLP_PORTS = ['4317', '4318'];
const UNTRACED_CONTEXT = core.suppressTracing(ROOT_CONTEXT);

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
  #options;
  #headers;

  /** @param {Config} config */
  constructor({ url, bearerToken }) {
    this.url = url;
    const { hostname, port } = urlToHttpOptions(url);
    this.#options = { hostname, port, agent: new Agent({ keepAlive: true, timeout: REQUEST_TIMEOUT_MS }) };
    this.#headers = bearerToken ? { authorization: `Bearer ${bearerToken}` } : {};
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
   * @returns {Promise<{status: number | undefined, body: string}>}
   */
  sendRequest(path, body) {
    const isJson = typeof body === 'string';
    const headers = { ...this.#headers, 'content-type': isJson ? 'application/json' : 'application/x-protobuf' };
    const options = { ...this.#options, path, headers, method: body ? 'POST' : 'GET' };
    return new Promise((resolve, reject) => {
      const outbound = context.with(UNTRACED_CONTEXT, () => request(options));
      outbound.on('response', (response) => {
        let text = '';
        response.setEncoding('utf8').on('data', (chunk) => (text += chunk));
        response.on('error', reject).on('end', () => resolve({ status: response.statusCode, body: text }));
      });
      if (!isJson) outbound.on('socket', (socket) => socket.unref());
      outbound.on('timeout', () => outbound.destroy(new Error(`no response in ${REQUEST_TIMEOUT_MS} ms`)));
      outbound.on('error', reject).end(body);
    });
  }
}

exports.AgentClient = AgentClient;
exports.readConfig = readConfig;
