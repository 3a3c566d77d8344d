// Ends one span that starts before the plug-in is attached, and a later one.
'use strict';

const { trace } = require('@opentelemetry/api');
const { NodeSDK } = require('@opentelemetry/sdk-node');

let earlySpan;
const { setGlobalTracerProvider } = trace;
trace.setGlobalTracerProvider = (provider) => {
  earlySpan = provider.getTracer('setup').startSpan('uncounted');
  return setGlobalTracerProvider.call(trace, provider);
};
const sdk = new NodeSDK({ autoDetectResources: false });
sdk.start();
earlySpan.end();
trace.getTracer('job').startSpan('counted').end();
void sdk.shutdown();
