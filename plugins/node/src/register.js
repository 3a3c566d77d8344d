// The entry point for --require. It must load before the NodeSDK starts, and must never throw.
'use strict';

// plugin.js edits private fields of the SDK, so it runs only within the tested versions of @opentelemetry/sdk-node.
const [MIN_MINOR_VERSION, MAX_MINOR_VERSION] = [200, 303];
const START_TIMEOUT_MS = 10_000;

/** @param {unknown} cause */
const logDisabled = (cause) => process.emitWarning(`Retrace is disabled: ${cause}`);

function checkVersion() {
  // The package does not export its package.json.
  const { version } = require(require.resolve('@opentelemetry/sdk-node').replace(/(.*sdk-node)[\\/].*/, '$1/package.json'));
  const [major, minor] = version.split('.').map(Number);
  if (major !== 0 || minor < MIN_MINOR_VERSION || minor > MAX_MINOR_VERSION) {
    throw new Error(`@opentelemetry/sdk-node ${version} is not from 0.${MIN_MINOR_VERSION} to 0.${MAX_MINOR_VERSION}`);
  }
}

function wrapStart() {
  const config = require('./agent').readConfig(process.env);
  const { attachPlugin, ensureProvider } = require('./plugin');
  const { prototype } = require('@opentelemetry/sdk-node').NodeSDK;
  const startTimer = setTimeout(
    logDisabled,
    START_TIMEOUT_MS,
    'no NodeSDK has started. Load the plug-in before the auto-instrumentation, ' +
      'and check that both resolve the same CommonJS copy of @opentelemetry/sdk-node.',
  ).unref();
  const { start } = prototype;
  prototype.start = function startWithPlugin() {
    clearTimeout(startTimer);
    prototype.start = start;
    if (this['_disabled']) return start.call(this);
    ensureProvider(this);
    start.call(this);
    try {
      attachPlugin(this, config);
    } catch (error) {
      logDisabled(error);
    }
  };
}

try {
  checkVersion();
  wrapStart();
} catch (error) {
  logDisabled(error);
}
