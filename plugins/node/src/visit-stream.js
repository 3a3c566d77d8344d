// The visit stream of docs/formats/counted-visits.md. With no queue, it tells the agent of each visit before its handler runs.
'use strict';

const { SETTINGS_INTERVAL_MS } = require('./agent');
const { logWarning } = require('./log');

/** Returns a positive monotonic time, for a W record. */
const readWatermark = () => Math.max(Math.floor(performance.now()), 1);

class VisitStream {
  /** @type {import('node:net').Socket | undefined} */
  #socket;
  #nextAttemptTime = 0;
  #hasLoggedRefusal = false;

  /**
   * Connects if there is no stream and an attempt is due. It never rejects.
   * @param {import('./agent').AgentClient} agent
   * @param {string} processId
   */
  async maintainConnection(agent, processId) {
    if (this.#socket?.writable || performance.now() < this.#nextAttemptTime) return;
    this.#nextAttemptTime = Infinity;
    try {
      const { socket, status, body } = await agent.requestVisitStream(processId);
      if (status === 200) {
        [this.#socket, this.#nextAttemptTime] = [socket.setTimeout(0), 0];
        this.writeLine(`W ${readWatermark()}`);
        return;
      }
      socket.destroy();
      if (status === 409 && !this.#hasLoggedRefusal) logWarning(`has no visit stream, so a kill of this process concerns all traces: ${body.trim()}`);
      this.#hasLoggedRefusal ||= status === 409;
    } catch {
      // The next export reports the cause.
    }
    this.#nextAttemptTime = performance.now() + SETTINGS_INTERVAL_MS;
  }

  /** @param {string} line */
  writeLine(line) {
    const socket = this.#socket;
    if (!socket?.writable) return;
    socket.write(`${line}\n`, 'latin1');
    // The kernel has not taken it. FIN would say that this process is gone.
    if (socket.writableLength > 0) socket.resetAndDestroy();
  }
}

exports.VisitStream = VisitStream;
exports.readWatermark = readWatermark;
