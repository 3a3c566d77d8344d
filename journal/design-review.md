# Design review

The packages were written in parallel, so the review looked for logic that exists more than once. It changed no
algorithm on a hot path.

A line-based duplicate detector reported 48 pairs, nearly all of them import lists, field lists or codecs of similar
shape. `deadcode` reported only three options of the public library. The real duplicates shared no lines and were found
by reading.

| Logic | Now |
|---|---|
| Cancellable sleep and coalescing wake-up, in about 20 places | `wait` |
| CRC of stored bytes, in four packages and with two polynomials | `checksum` |
| MinLZ encoding and size-checked decoding, in three packages | `compression` |
| Prefetch assembly, in three packages | `prefetch` |
| Parallel request to peers, in four packages | `peerrpc.CallEach` |
| Directory lock, free space, bounded file read, directory on tmpfs | `filesystem` |
| Order of search results; limits of related traces | `model` |
| Lookup of the `tracestate` member. One copy also matched a key such as `xretrace`. | `breadcrumb.FindValue` |
| First line of a token file | `httpapi.ReadToken` |
| `requireNoError` in 13 test packages, polling, and lookup of programs. A missing browser or npm skipped its test even in CI. | testify, `testutil` |

`test/layering` reads the package table in `docs/architecture.md` and checks every import against it. A `depguard`
configuration would have stated the layers a second time.

## Left as it is

| Similar code | Why it stays separate |
|---|---|
| Three `mmap` calls: buffer, producer queue, index run | They differ in protection, locking and validation, and share one line. |
| Retry loops of export, forwarding, reconnection and rules | Each has another stop condition and shares one expression for the delay. |
| The simulator's OTLP exporter and `otlpclient` | The simulator imitates a stock SDK's gRPC retry policy, which the product must not have. |
| `peerstream` and `wire` framing | One drops messages and needs acknowledgements; the other paces and has lanes. |
| Polling in the Raft and membership tests | The shared helper's timeout is longer, which would weaken those fault tests. |

## Second review

| Finding | Change |
|---|---|
| Forwarded requests had their own RPC and error mapping. | They use `peerrpc`, which gained an early acknowledgement and streamed lists. |
| The OTLP schema was described twice. | One table, which a test compares with the official descriptors. Validating a span takes 102 to 175 ns, against 105 to 165 ns before (three alternating runs, shared machine). |
| One leader with a clock far ahead deleted every stored trace of its shards. | Expiry uses the time that a majority of the voters has reached. |
| A membership test failed twice in about 15 runs on busy cores. The status listed a voter as removed once the leader had applied that. If the leader stopped within a tick, the followers still counted four voters and never elected another. | The commit of a membership change is sent at once, and the status lists a member until all current ones have dropped it. |

## Third review

It covered the gateways, the broadcast subscriptions and the agent's memory budget, and ran the manual's commands in a
fresh clone. The duplicate detector reported 58 pairs; the 40 largest were imports, field lists, codecs and setup in examples
and benchmarks. `deadcode` reported the same three options. None of 164 variants of configuration, rule, scenario and
request files (encodings, line ends, number forms) was misread.

| Finding | Change |
|---|---|
| `retrace up` deleted the buffers at once, so a trace triggered in the last seconds lost its spans. The manual described that as a limit. | It waits up to 7 s for pending traces. Moving the buffers to disk would have written untriggered spans there. |
| Search counted a span twice if an SDK resent it. | The leader counts distinct spans in the traces that it scans anyway, for one hash per span. That cost was not measured. |
| A host that was decommissioned just after it connected stayed unverified. A node that never saw it in the registry never removed it, and a registration in flight could restore it. | A node keeps an unregistered host only while it holds its announcement. Decommissioning waits for the registration. |
| The broadcast interval grew with every host that a leader had ever seen. | It follows the current fleet. |
| The only coordinator of a cluster could not change its address, because it sent the change to the old one. Writing the format test showed that. | It uses its current address. |
| Triggers refused at the connection limit were missing from `retrace_agent_triggers_total`. | They are counted. |
| The Helm chart passed no zone. | It passes the pod's zone label. |
| Files with several jobs in `wire`, `uplink`, `hub`, `overhead`, `broadcast`, `agent` and `cli` | Split by job. |
| Everyday words as names, such as `HasRoom`, `greeting`, `LastHeard` and `isDeaf` | `CanAllocate`, `handshake`, `LastMessageAt`, `dropsRequests` |
| No test opened data from an earlier build. | [Fixtures](../docs/formats/README.md) of a coordinator directory, a buffer and a queue |

Not changed:

- A leader keeps a small entry for each departed host until its term ends. Reusing its broadcast slot could attribute the
  old host's replies to a new one, which would be a false proof.
- The uplink, the HTTP listener and the rule dispatcher each reserve queue space for rare trigger names. Their limits
  count different resources, and a shared type would be longer than the three conditions.
- Neither Debian nor conda-forge offered a Grafana package, and no container engine was available. The Grafana endpoints
  and the Dockerfile have still not run against them.

## Fourth review

It covered shard time, the proof rules and the overload changes, and ran the manual's commands again.

| Finding | Change |
|---|---|
| After `admin replace`, a simulated power loss and `force-recovery` with one node absent, 8 of 12 shards elected no leader in 10 s. A commit index was stored only with the next log record, so an idle replica restarted with the old members and addresses. A plain restart of a majority after a removal failed in the same way. | A replica writes a record when it applies a membership change. If all nodes stop before that fsync ends, the shard still needs a majority of the old members, at their old addresses. |
| The coordinator fixture checks only what the API shows. | Byte-level tests of manifests, shard commands and snapshots, and tests of the buffer's division at 64 MB and 1 GB |
| The Jaeger test failed once with `address already in use`: its free port was in the ephemeral range. | Test servers use the reserved ports of `localcluster`. |
| A relay got the same error on a reserved port: a child that was forked during the check of that port held the socket until its exec. | The check excludes forks. A test that forks meanwhile failed 5 of 5 times before, and 0 of 5 after. |
| `TestTracesSurviveLossOfAnyNodeOrZone` failed on a loaded machine. 40 busy loops on its core did not reproduce that, but stops of 3.3 s did: polls timed out, and the disk use was 1.505 to 2.0 instead of 1.5. Without that assertion, every trace survived every loss. | `MinSlowDelay`, which the test raises, also bounds the timeouts of polls and writes. The test is unchanged. |
| Smoke scenarios failed in two of two runs with the race detector on 4 shared cores. Beside other parallel tests, the generator fell up to 60 s behind. No run had a violation. | The tests that require every trace to be complete run one at a time, with the same assertions. |
| The Helm chart had only been linted. | It was installed and upgraded on a Kubernetes 1.34 API server, whose controllers created the pods and claims. No kubelet ran. |

Each of nine deliberate format changes, such as two swapped fields, failed a format test. The coordinator fixture also
opened with the wall clock 3 years behind and 20 years ahead, and the buffer with an uptime of zero and of over a year.

Several packages drop an oversized buffer after a burst, each with its own ratio. They hold different containers, and each
condition is one line, so they stay separate.

## Fifth review

It read the feed, the traversal, the collector, the gateway's relay and the agent's side of the feed. It found no wrong
`complete`, no lost span and no lock cycle. It did not read `evidence` or the store.

| Finding | Change |
|---|---|
| The event loop took a tick of its own of over 250 ms for a pause of the process. The grace period then moved every trace with a gap to one instant, whose tick was as long. In a model of the loop with the real engine, 30,000 such traces at 50 µs for each review and one pause of 1 s, none finished in 120 s. 8,000 always finished. | A tick fires at most 1,024 timers. In the same model, all of 60,000 finish. |
| An agent kept its highest estimate of the shard time. By reading: a clock that is fast by 100 ppm would cause a replay for every host of every shard each 100 s. | Only the ack of a replay corrects the shard time, and the estimate follows drift. |
| A trace that named a host before the leader's registry had it never fetched from that host. Found by reading. | A member follows the host's registration. |
| The wait of acceptances for hosts that have lost their gateway counted as backlog, so one stopped agent of a small cluster could cause refusals. Found by reading. | It does not count. |
| No test of `hub` checked that a gateway's ack follows the reports of the hosts that it verifies. | Tests with scripted agents, on a direct connection and through a link |
| Six small packages stood beside `agent` and `coordinator`. | `otlp/block`, `model/breadcrumb`, `revision/manifest`, `revision/assembly`, `coordinator/export`, `store/backup` |
| "Sealed" had several meanings, and `Lane`, `Laggard`, doorbell and welcome were metaphors. | Only a pack is sealed: the ring compacts and the index flushes. `Priority`, `Straggler`, wake-up, hello reply |

The packages' own tests cover 82% of the statements of `coordinator`, 90% of `hub` and 89% of `collector`. Most of that comes from
clusters in the test's process. The duplicate detector reported 35 pairs in the new code: imports, constants, test setup and
two short codecs of the same shape.

Not changed:

- The event loop still infers a pause from a step of its clock, so one action of over 250 ms counts as a pause.
- The inbox of the event loop has no bound of its own. Admission bounds the triggers, but not the reminders of hosts.
- `Options` in `collector` holds both the dependencies and two objects that `Start` creates.

## The manual, run as a new user

We ran the manual's commands in a fresh clone, with all nodes on loopback and the long simulator runs shortened. That covered the three plug-ins, both
examples, the export to Jaeger, the S3 store, changes of members, the rotation of tokens and certificates, forced recovery, backup, deletion, and
a run on two simulator processes. Every flag, test name and link in the manual exists.

| Finding | Change |
|---|---|
| A forced recovery from a stale replica made a deleted trace readable, and removed a redaction key from the agents. The cluster was `healthy`, and the metadata group showed 0 lost bytes. | The command warns of both, and the manual has the steps. Agents still apply the weaker redaction. |
| `RETRACE_TOKEN_FILE` overrode `--token`, so a command that was given a read token ran with the admin token. | The flag overrides the variable. |
| A slow coordinator keeps its shards for 3.1 s instead of 1.2 s, and triggers are refused meanwhile ([slow-nodes.md](slow-nodes.md#result)). | The manual has the new figures. Not fixed. |
| The Python steps installed no instrumentation, so the service had no spans. The Java agent logged failed exports of metrics. | Two more steps |
| `retrace delete` gave 24 hours as the delay of a purge, which is one hour, and its help asked for an indexed key. | Corrected |
| The Helm upgrades lacked their arguments, and the figures across sites did not say that they predate the feed. | Corrected |

We also wrote two node configurations, a rule file, the cluster settings and a scenario in 132 variants, such as other encodings, line endings and
indentation. None was misread, and each rejection named its cause.

Not run: the container build, `kubectl`, `helm install`, `systemctl`, Grafana, Amazon S3, the loss of a segment, and the benchmarks at full size.
