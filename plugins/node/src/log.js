'use strict';

const WARNING_INTERVAL_MS = 60_000;
let nextWarningTime = 0;

/**
 * Logs at most one warning a minute.
 * @param {string} message
 */
function logWarning(message) {
  if (performance.now() < nextWarningTime) return;
  nextWarningTime = performance.now() + WARNING_INTERVAL_MS;
  process.emitWarning(`Retrace ${message}`);
}

exports.logWarning = logWarning;
