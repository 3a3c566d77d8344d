export interface TriggerResult {
  accepted: boolean;
  /** The spans that the agents held at the trigger are durable too. */
  stored: boolean;
  /** "accepted", or an error code of the HTTP API such as "overloaded", "unavailable" or "invalid". */
  code: string;
  message: string;
}

/**
 * Asks Retrace to store the trace with the hexadecimal `traceId`, by default that of the active span.
 * The promise never rejects.
 */
export function trigger(name: string, traceId?: string): Promise<TriggerResult>;
