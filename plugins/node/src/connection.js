'use strict';

const { connect } = require('node:net');
const { ROOT_CONTEXT, context, createContextKey } = require('@opentelemetry/api');

const REQUEST_TIMEOUT_MS = 12_000; // The agent answers within 10 s.
const MAX_RETRY_AFTER_MS = 60_000;
const SUPPRESS_TRACING_KEY = createContextKey('OpenTelemetry SDK Context Key SUPPRESS_TRACING');
const UNTRACED_CONTEXT = ROOT_CONTEXT.setValue(SUPPRESS_TRACING_KEY, true);

/** @param {import('node:net').NetConnectOpts} options */
const connectUntraced = (options) => context.with(UNTRACED_CONTEXT, () => connect(options));

/** @typedef {{status: number, body: string, retryAfterMs: number}} Response retryAfterMs is 0 unless Retry-After is in seconds. */

/**
 * One persistent HTTP/1.0 connection, on which no response is chunked. With seven exports per second, node:http
 * would be most of the plug-in's cost in a service with little traffic.
 */
class Connection {
  #received = ''; // One character for each byte.
  /** @type {{resolve: (response: Response) => void, reject: (error: Error) => void} | undefined} */
  #pending;

  /** @param {import('node:net').TcpNetConnectOpts} options */
  constructor(options) {
    this.socket = connectUntraced(options);
    this.socket.setEncoding('latin1').setNoDelay().setTimeout(REQUEST_TIMEOUT_MS);
    this.socket.on('data', (chunk) => this.#readResponse(String(chunk), false));
    this.socket.on('end', () => this.#readResponse('', true));
    this.socket.on('timeout', () => this.socket.destroy(new Error(`no response in ${REQUEST_TIMEOUT_MS} ms`)));
    this.socket.on('error', (error) => this.#pending?.reject(error));
    this.socket.on('close', () => this.#pending?.reject(new Error('the connection closed before the response')));
  }

  /**
   * @param {Uint8Array} request
   * @returns {Promise<Response>}
   */
  sendRequest(request) {
    return new Promise((resolve, reject) => {
      if (this.socket.destroyed) throw new Error('the peer closed the connection');
      this.#received = '';
      this.#pending = { resolve, reject };
      this.socket.write(request);
    });
  }

  /**
   * @param {string} chunk
   * @param {boolean} isClosed
   */
  #readResponse(chunk, isClosed) {
    const [head, status] = /^HTTP\/1\.\d (\d{3}).*?\r\n\r\n/s.exec((this.#received += chunk)) ?? [];
    if (!head) return;
    const body = this.#received.slice(head.length);
    const length = /^content-length: *(\d+)/im.exec(head)?.[1];
    if (length ? body.length < Number(length) : !isClosed) return;
    if (!/^connection: *keep-alive/im.test(head)) this.socket.destroy();
    const retryAfterMs = Math.min(Number(/^retry-after: *(\d{1,9}) *$/im.exec(head)?.[1] ?? 0) * 1000, MAX_RETRY_AFTER_MS);
    this.#pending?.resolve({ status: Number(status), body: body && Buffer.from(body, 'latin1').toString(), retryAfterMs });
  }
}

exports.Connection = Connection;
exports.connectUntraced = connectUntraced;
exports.SUPPRESS_TRACING_KEY = SUPPRESS_TRACING_KEY;
