// The agent notices the end of a worker thread only if it has had a request from it. Until then its parent does.
'use strict';

const { getEnvironmentData, setEnvironmentData, threadId } = require('node:worker_threads');

const DATA_KEY = 'retrace.unreported';
const FLAG_COUNT = 65_536;

/** By thread ID: the thread has written a record, and the agent has accepted none of its requests. */
const unreportedFlags = /** @type {Uint8Array | undefined} */ (getEnvironmentData(DATA_KEY)) ?? new Uint8Array(new SharedArrayBuffer(FLAG_COUNT));
setEnvironmentData(DATA_KEY, unreportedFlags);

/** @param {boolean} isUnreported */
function setUnreported(isUnreported) {
  Atomics.store(unreportedFlags, threadId % FLAG_COUNT, Number(isUnreported));
}

/** @param {(lossTime: number) => void} reportLoss Gets the start time of each worker that ends with unreported records. */
function watchWorkers(reportLoss) {
  process.on('worker', (worker) => {
    const [index, startTime] = [worker.threadId % FLAG_COUNT, performance.now()];
    worker.prependOnceListener('exit', () => {
      if (index >= 0 && Atomics.exchange(unreportedFlags, index, 0)) reportLoss(startTime);
    });
  });
}

exports.setUnreported = setUnreported;
exports.watchWorkers = watchWorkers;
