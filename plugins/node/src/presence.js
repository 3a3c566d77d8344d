// Shows the agent that this thread has records and no queue, through the two files beside the socket.
'use strict';

const { closeSync, constants, ftruncateSync, openSync, writeSync } = require('node:fs');

/** @param {() => void} access */
function accessOptionalFile(access) {
  try {
    access();
  } catch {
    // A client goes on without a file that is absent or read-only.
  }
}

class Presence {
  #socketPath;
  /** @type {number | undefined} */
  #waitingDescriptor;
  #hasRecords = false;

  /** @param {string} socketPath */
  constructor(socketPath) {
    this.#socketPath = socketPath;
  }

  announceRecords() {
    if (this.#hasRecords) return;
    this.#hasRecords = true;
    this.#openWaitingFile();
  }

  /** Leaves a mark for the next agent, because this process may exit before one runs. */
  markFailedConnection() {
    if (!this.#hasRecords) return;
    this.#openWaitingFile();
    accessOptionalFile(() => {
      const descriptor = openSync(`${this.#socketPath}.presence`, 'r+');
      accessOptionalFile(() => ftruncateSync(descriptor, 1));
      closeSync(descriptor);
    });
  }

  /** Says that a queue or OTLP now accounts for the records. */
  withdrawRecords() {
    const descriptor = this.#waitingDescriptor;
    this.#hasRecords = false;
    this.#waitingDescriptor = undefined;
    if (descriptor === undefined) return;
    accessOptionalFile(() => writeSync(descriptor, '\x00'));
    accessOptionalFile(() => closeSync(descriptor));
  }

  #openWaitingFile() {
    if (this.#waitingDescriptor !== undefined) return;
    accessOptionalFile(() => {
      this.#waitingDescriptor = openSync(`${this.#socketPath}.waiting`, constants.O_RDWR | constants.O_NONBLOCK);
      writeSync(this.#waitingDescriptor, '\x01');
    });
  }
}

exports.Presence = Presence;
