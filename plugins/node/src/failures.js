// The http instrumentation gives the same span to a refused request, and to a sent one that the service destroys with the
// refusal of another connection. This module adds the peer's address to the latter, so that it expects a callee.
'use strict';

const { errorMonitor } = require('node:events');
const { ClientRequest } = require('node:http');

const HTTP_SCOPE_NAME = '@opentelemetry/instrumentation-http';
const CONNECTION_ERROR_PATTERN = /refused|ENOTFOUND|EAI_AGAIN/i;

/** @type {string | undefined} Set only while the errorMonitor listeners of a connected request run. One of them ends its span. */
let failedPeerAddress;

function clearFailedPeerAddress() {
  failedPeerAddress = undefined;
}

/**
 * @this {ClientRequest}
 * @param {import('node:net').Socket} socket
 */
function observeSocket(socket) {
  let address = socket.remoteAddress; // A destroyed socket no longer has it.
  if (socket.connecting) socket.once('connect', () => (address = socket.remoteAddress));
  this.prependListener(errorMonitor, (error) => {
    if (CONNECTION_ERROR_PATTERN.test([error?.code, error?.message].filter((text) => typeof text === 'string').join())) failedPeerAddress = address;
  });
  this.on(errorMonitor, clearFailedPeerAddress);
}

/** Wraps ClientRequest.onSocket. The diagnostics channels of Node.js 20 do not report a request whose body has not ended. */
function observeRequestErrors() {
  const { onSocket } = ClientRequest.prototype;
  ClientRequest.prototype.onSocket = function onSocketWithPlugin(...parameters) {
    this.once('socket', observeSocket); // It is emitted in a later tick, when the instrumentation has added its listeners.
    return onSocket.apply(this, parameters);
  };
}

/** @param {import('@opentelemetry/sdk-node').tracing.ReadableSpan} span A client span that is ending. */
function addPeerAddress(span) {
  if (failedPeerAddress && span.instrumentationScope.name === HTTP_SCOPE_NAME) span.attributes['network.peer.address'] ??= failedPeerAddress;
}

exports.addPeerAddress = addPeerAddress;
exports.observeRequestErrors = observeRequestErrors;
