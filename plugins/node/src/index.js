// The trigger call. public.d.ts documents it.
'use strict';

const { trace } = require('@opentelemetry/api');
const { generateId } = require('./ids');

/** @import { TriggerResult } from './public' */

const MAX_PENDING_TRIGGERS = 1024;
let pendingCount = 0;

/** @type {(code: string, message: string, stored?: boolean) => TriggerResult} */
const createResult = (code, message, stored = false) => ({ accepted: code === 'accepted', stored, code, message });

/**
 * @param {string} name
 * @param {string} [traceId]
 * @returns {Promise<TriggerResult>}
 */
async function trigger(name, traceId = trace.getActiveSpan()?.spanContext().traceId) {
  // The application and --require may resolve different copies of this package.
  /** @type {import('./exporter').Exporter | undefined} */
  const exporter = Reflect.get(globalThis, Symbol.for('retrace.exporter'));
  if (!exporter) return createResult('unavailable', 'the Retrace plug-in is not installed in this process');
  if (!traceId) return createResult('invalid', 'traceId is undefined and there is no active span');
  if (pendingCount >= MAX_PENDING_TRIGGERS) {
    return createResult('overloaded', `${MAX_PENDING_TRIGGERS} triggers of this process are pending`);
  }
  pendingCount++;
  try {
    await exporter.flush();
    const triggerId = generateId();
    const outcome = await exporter.queue?.sendTrigger(name, traceId, triggerId); // An earlier copy has no queue.
    if (outcome) return createResult(outcome.code, outcome.message, outcome.stored);
    const response = await exporter.agent.postBody('/api/v1/triggers', JSON.stringify({ trace_id: traceId, name, trigger_id: triggerId }));
    if (response.status === 202) return createResult('accepted', '', JSON.parse(response.body || '{}').stored === true);
    const { code, message } = JSON.parse(response.body).error;
    return createResult(code, message);
  } catch (error) {
    return createResult('unavailable', `agent at ${exporter.agent.url.host}: ${error}`);
  } finally {
    pendingCount--;
  }
}

exports.trigger = trigger;
