// What each reason of docs/completeness.md means, and what to do about it.

/** @type {Record<string, [meaning: string, remedy: string] | undefined>} */
const EXPLANATIONS = {
  evicted: ['The host overwrote spans before they were pinned', 'Trigger sooner, or raise its `--buffer-size`.'],
  history_expired: ['The request is older than the history of the host', 'Trigger sooner, or raise its `--buffer-size`.'],
  unreachable: ['The host did not answer', 'Start its agent or repair the network, then trigger again.'],
  buffer_lost: ['The agent restarted without its buffer', 'Keep `--buffer-dir` across restarts.'],
  spans_dropped: ['Spans may not have reached the buffer', 'Check the load on the agent, and upgrade it with `--takeover`.'],
  still_running: ['The request was still running on the host', 'Trigger again once it has ended.'],
  call_unresolved: ['The callee of a call was not found', 'If it is outside the fleet, add it to the setting `external_destinations`. Otherwise check its tracing and its agent.'],
  parent_not_found: ['The parent of a span was not found', 'If the caller is outside the fleet, add this service to the setting `edge_services`. Otherwise check its tracing and its agent.'],
  pin_capacity: ['The host had no space to pin the spans', 'Raise its `--buffer-size`, or free its disk.'],
  size_limit: ['The trace passed the size limit', 'Split such work into several traces.'],
  storage_lost: ['Stored data that may have held spans was lost', 'Restore a backup, if there is one.'],
  not_found: ['No host holds any span of this trace', 'Check the trace ID, and that the services send their spans to an agent.'],
};

/** @param {string} reason */
export function explainReason(reason) {
  const [meaning, remedy] = EXPLANATIONS[reason] ?? [reason, ''];
  return { meaning, remedy };
}
