// The JSON of docs/api.md, and the types that the modules in static/ share. Only the type checker reads this file.

type Child = Node | string | number | false | null | undefined | Child[];
type Severity = 'ok' | 'warning' | 'error' | 'neutral';

interface JSON { rawJSON(text: string): unknown }

interface Column<Row> {
  title: string;
  render: (row: Row) => Child;
  isNumber?: boolean;
  /** The text has any length, and wraps so that the other columns stay visible. */
  isFreeText?: boolean;
  getSortKey?: (row: Row) => number | string;
}

interface AnyValue { doubleValue?: number | string; arrayValue?: { values?: AnyValue[] }; kvlistValue?: { values?: Attribute[] } }
interface Attribute { key?: string; value?: AnyValue }
interface Attributed { attributes?: Attribute[] }
interface Scope extends Attributed { name?: string; version?: string }
interface SpanEvent extends Attributed { name?: string; timeUnixNano?: string }
interface SpanLink extends Attributed { traceId?: string; spanId?: string }
interface Span extends Attributed {
  spanId: string;
  parentSpanId?: string;
  name?: string;
  kind?: number;
  traceState?: string;
  startTimeUnixNano?: string;
  endTimeUnixNano?: string;
  status?: { code?: number; message?: string };
  events?: SpanEvent[];
  links?: SpanLink[];
  droppedAttributesCount?: number;
  droppedEventsCount?: number;
  droppedLinksCount?: number;
}
interface ResourceSpans { resource?: Attributed; scopeSpans?: { scope?: Scope; spans?: Span[] }[] }

type Gap = 'none' | 'suspected' | 'confirmed';
interface Missing { host: string; reason: string; confirmed: boolean; unverified?: boolean; detail: string; span_id?: string; destination?: string }
interface Trace {
  trace_id: string;
  status: string;
  gap?: Gap;
  deferred?: boolean;
  evidence: string;
  revision: number;
  watched_until?: string;
  root_service?: string;
  root_name?: string;
  triggers: { name: string; host: string; accepted_at: string }[];
  triggers_truncated?: boolean;
  hosts: { host: string; span_count: number }[];
  missing: Missing[];
  warnings: { kind: string; host?: string; span_id?: string }[];
  resourceSpans: ResourceSpans[];
  span_hosts: { host: string; span_count: number }[];
}

interface Summary {
  trace_id: string;
  status: string;
  gap?: Gap;
  deferred?: boolean;
  has_error: boolean;
  accepted_at: string;
  duration_ms: number;
  span_duration_ms?: number;
  span_count: number;
  host_count: number;
  root_service?: string;
  root_name?: string;
  services: string[];
  trigger_names: string[];
  matched_spans?: MatchedSpan[];
  failing_span?: MatchedSpan;
}
interface MatchedSpan { span_id: string; name: string; service: string; host: string; duration_ms: number; status_message?: string }
interface ResultPage { traces: Summary[]; next_page_token?: string; timed_out?: boolean; covered_from?: string }

interface Sample { sampled: boolean; weighted?: boolean; traces_read: number; deferred_traces?: number }
interface TraceCounts { name?: string; count: number; error?: number; failed_count: number; steps: number[]; failed_steps: number[] }
interface DurationCounts extends TraceCounts { min_ms: number; max_ms: number }
interface Call { parent: string; child: string; count: number; error_count: number }
interface Overview {
  sample: Sample;
  total: TraceCounts;
  triggers: TraceCounts[];
  failing_services: TraceCounts[];
  durations: DurationCounts[];
  calls: Call[];
  calls_partial?: boolean;
}
interface ComparedValue { key: string; value: string; condition: string; selected_share: number; baseline_share: number; of_root?: boolean }
interface Comparison {
  values: ComparedValue[];
  outcomes: ComparedValue[];
  origins: { service: string; share: number }[];
  selected_spans: number;
  baseline_spans: number;
  selected_without_baseline: number;
  selected_sample: Sample;
}
/** The fields of the incident page's URL that select some of its traces. start and end bound the time of the trigger. */
interface TraceSelection { failing?: string; trigger?: string; min_ms?: string; max_ms?: string; start?: string; end?: string }

interface CoordinatorStatus {
  name: string; address: string; zone?: string; reachable: boolean; ready: boolean; reason?: string; version: string; settings_revision: number;
  shed_share: number; started_at?: string;
}
interface ShardStatus {
  shard: number; leader: string; term: number; replicas: string[]; pending_count: number; deferred_count: number; drain_s: number; load: number;
  storage_full: boolean;
}
interface ServiceUsage { name: string; bytes_per_s: number; history_s: number }
interface AgentStatus {
  host: string;
  services: string[];
  connected: boolean;
  left: boolean;
  expired: boolean;
  history_s: number;
  wrapped: boolean;
  pin_count: number;
  waiting_pin_count: number;
  pinned_bytes: number;
  pin_pressure: number;
  version: string;
  settings_revision: number;
  rule_drops: Record<string, number | string>;
  heaviest_services?: ServiceUsage[];
  last_heard_at?: string;
}
interface TriggerCounts {
  name: string; accepted: number; refused: number; limited: number;
  accepted_per_s: number; refused_per_s: number; limited_per_s: number; muted_per_s: number;
}
interface Unresolved { name: string; setting: string; count: number; example_trace_id: string }
interface ClusterStatus {
  cluster_version: number;
  reported_by: string;
  health: 'healthy' | 'degraded' | 'failing';
  problems: { cause: string; impact: string; remedy: string }[];
  coordinators: CoordinatorStatus[];
  shards: ShardStatus[];
  hosts: AgentStatus[];
  triggers: TriggerCounts[];
}

/** Milliseconds from the start of the trace. */
interface Interval { start: number; duration: number }

/** One row of the waterfall: a span, or a gap where spans are missing. */
interface TreeNode extends Interval {
  /** Identifies the node in URLs, and across revisions. */
  key: string;
  name: string;
  service: string;
  host: string;
  hasError: boolean;
  span?: Span;
  scope: Scope;
  resource: Attributed;
  gap?: Missing;
  parent: TreeNode | null;
  children: TreeNode[];
  depth: number;
  hue: number;
  /** The descendants that the span may have waited for directly. */
  dependencies: TreeNode[];
  /** The part of duration that no child or dependency covers. */
  selfDuration: number;
  criticalIntervals: Interval[];
  searchText?: string;
}
interface SpanNode extends TreeNode { span: Span }
interface SpanTree { nodes: TreeNode[]; duration: number; spanCount: number; serviceCount: number }
