# Checking the promises under faults

## Problem

The engine's simulation and the simulator's checker were written with the product and share its assumptions. The check
had to come from outside: a client that knows only the documented API, records what it sends and receives, and learns
of faults only from its own probes. That is `test/promises`. It was written by a model that had written none of the
product. `TestCheckerDetectsEachViolation` alters a correct record and expects each kind of violation.

Three properties of the workload found bugs that the simulator cannot see, because it reads each trace once: reads
during the run, a second trigger with its own name, and a span after the finish.

## Findings

Each has a regression test, except the dating of queued and evicted spans, which only the random schedules check.

| Promise | Schedule | Result | Fix |
|---|---|---|---|
| P1, P6 | A second trigger overtakes a final release that a partition lost. | A new revision 1 without the first trigger | A pin that saw an earlier trigger makes the leader load revisions. Readers merge the triggers of all revisions. |
| P1, P7 | The ring truncates the summary of a stored OTLP trace. | Each last pass reopened the trace: revision 11 and 22 pins, 100 s after the last fault | A reminder ignores the flags that a revision ignores. |
| P2 | An agent resumes from a 7 s pause and answers a broadcast before it reads the waiting OTLP exports. | `complete` with no warning: 312 of 119,309 requests in the worst run | Broadcasts wait 1 s after a pause. |
| P2 | A trace is `incomplete` with no spans and `buffer_lost`. A late span arrives. | `complete` | Stored losses are kept. |
| P2 | The only host loses its buffer before the trigger commits. | Host not listed | Losses count from 70 s earlier if the start is unknown. |
| P2 | The same, and leaders change for over 70 s. | Host not listed | The 70 s count from acceptance. |
| P2 | All stored hosts lose their buffers, then the leader changes. | A third host not listed | The start counts as unknown. |
| P2 | Caller and callee both lose their buffers. | The callee was only a warning | A host with lost records makes every unverified host required. |
| P2 | Spans wait in a producer queue or an exporter, so the request seems younger than another host's loss. | Host not listed: 27 requests in 4 of 20 seeds | Library spans date the request too. Evicted spans make the start unknown. |
| P2 | An OTLP trace is incomplete anyway, and a leaf host lost data. | The leaf was only a warning | It is listed. |

Most of them have one cause: "this host lost nothing during the request" needs the start of the request, and the
failures under test destroy the records that give it.

**Not fixed: OTLP callers with no client span.** The simulator writes no client spans. With `ingest: otlp` and random
faults, up to 294 of 120,000 requests per run were `complete` without the spans of a leaf host that a `host_unverified`
warning named. The alternative makes every inferred trace incomplete while any host of the fleet is down.
`test/promises` writes client spans, as stock instrumentation does, and has no such exception.

**Memory of small agents**, fixed later ([agent-memory.md](agent-memory.md)). The bound is 1.1 times the buffer plus 32 MB, of which the executable takes 20 MB.

| Buffer | Bound | Highest RSS under faults |
|---|---|---|
| 8 MB | 40.8 MB | 56 MB, with hundreds of HTTP triggers waiting |
| 32 MB | 67.2 MB | 88 MB; 75 MB through the library after the spill change below |
| 64 MB | 102.4 MB | 108 MB |

| Change (32 MB buffer, 5 s pause and 6 s outage, shared machine, one or two runs) | Library | OTLP | Kept |
|---|---|---|---|
| None | 74 MB | 80 MB | |
| 1 MB of a small spill file resident instead of 8 MB | 70, 71 MB | 72 MB | Yes |
| Also a Go memory limit 14 MB lower that rises with live data | 67, 69 MB | 73 MB | No. I had guessed garbage, but the heap was live: 3.5 MB of triggers, up to 5 MB of send queues. |
| `MADV_DONTNEED` on the executable after the start | 6 MB less in the demo | | No. It would revert the relocated read-only pages of a position-independent build. |

A cap on HTTP connections would let stalled clients displace OTLP exports, so none was added then.

## Mistakes in the check itself

- The client did not mark late exports, so the checker required them in earlier reads. The first records from real
  machines were marked afterwards, by their position in the record, and checked again.
- The checker required spans that were written after acceptance in the next read of an incomplete trace, and library
  spans that went to the queue of a lost buffer. Both exceed P2. A second model checked the replacement rules and
  tightened the first.
- Library writes of 2 to 5 s appeared only on saturated cores. In the record that I examined, probes of seven healthy
  nodes stalled for 7 s at the same time. The limit is unchanged.
- A cluster seemed never to recover from an 18 s partition. The partition relay had run out of file descriptors and
  stopped accepting. On machines with an ephemeral range from 16384, a restarted node also found its port taken.

## Deliberately broken builds

| Broken build | A test that fails | Details |
|---|---|---|
| Acknowledge before the commit | `TestLeaderWithoutMajorityAcceptsNoTrigger` | |
| Release pins before the store commit | `TestSimulation` (2,752 of 3,000 schedules), `TestScripts` | [traversal-simulation.md](traversal-simulation.md) |
| Ignore eviction | `TestSimulation` (155 of 3,000 schedules), `TestScripts` | [traversal-simulation.md](traversal-simulation.md) |
| Vote from an empty disk | `TestDamagedReplicaDoesNotVote/empty` | [replica-rejoin.md](replica-rejoin.md) |

## Runs

**Seven virtual machines of 4 cores**, with mutual TLS and disks that drop unsynced writes at a power loss: 3
coordinators, 3 machines with 4 agents and one client each, and `retrace-sim` with 24 agents at 8,000 triggers/s. In 230 s:
power loss of one coordinator (twice) and of all, with their marks deleted; three one-way partitions; a disk at 20 IOPS; a
full disk; a coordinator's clock 1 h ahead and an agent machine's 1 h behind; a coordinator replaced by an empty machine.

| Run | Recorded requests | 202, 429, 503 | Slowest answer | Simulator requests | Violations |
|---|---|---|---|---|---|
| Before most fixes | 138,000 | 131,380, 9,425, 4,260 | 8.6 s | 1,798,790 | 0 |
| Commit ba86efb, new seeds | 138,000 | 122,759, 14,834, 7,204 | 8.6 s | 1,799,680 | 0 |

The second run refused 19% of the simulator's requests and the first 14%. The machines differed and two coordinators
were at 85% CPU or more in both, so I do not know the cause. The simulator does not count memory as a violation.

**`random-faults.yaml`, seeds 1 to 20**, one machine each, about 240,000 requests and 21 faults per seed.

| Run | Cores | Seeds with violations | Invalid because the generator was late |
|---|---|---|---|
| Before the fixes | 4 | 4 | 6 |
| After the fixes | 4 | 0 of the 19 that ended in time | 7 |
| Commit ba86efb, seeds 1 to 40 | 8 | 0 | 0 |

**`TestPromisesHoldWhileNodesFail` at commit ba86efb**, seeds 61 to 66, 400 requests/s for 90 s on 4 cores, 8 MB buffers.
The two runs with faults of up to 1 s pass. The four with faults of up to 5 s or 30 s fail with `memory_exceeded`, and
with no other violation.

## Second check: gateways, subscriptions and the memory budget

Another model that had written none of the product repeated the check. The client could not have found a bug in most of
the new code, so it was extended first.

| Gap | Addition |
|---|---|
| Every OTLP export preceded the trigger, so no subscription mattered. | Exports are delayed by up to 5.9 s. Those acknowledged within 6 s of the trigger are required. |
| A failed export was ignored. | `unreported_drop`: the trace must be incomplete or warn of that host. |
| No buffer wrapped during a request, and every pin fitted inline. | `--background-rate`, and a few spans of up to 80 kB |
| A finished trace got at most one late span, at once. | Up to three more late spans or triggers, up to 30 s apart |
| Three coordinators use no gateway, and a partition held one node. | `-coordinators`, and a partition of one coordinator with two agents |
| Probes can miss a memory peak. | The test also reads the kernel's high-water mark. |

| Promise | Found by | Result | Cause |
|---|---|---|---|
| P2 | Seeds 203, 205 and 207: 5 of 28,800 requests | After a late span, an `incomplete` trace became `complete` without the lost spans, or stopped listing their host. | The next traversal dated the request from a newer summary, or from a pin without the stored spans, and dropped the older losses. Fixed in 5d66cc9. |
| P2 | Seeds 212 and 223: 6 of 40,500 requests | A host that had lost spans was no longer listed. In a script the trace was `complete`, with no warning. | Every surviving span had arrived after the acceptance, so the request seemed younger than its own trigger. Fixed in 1257294. |
| P1 | Seeds 201 and 202, on saturated cores | Shards had no lasting leader for about 130 s, until 100 s after the load. | Each waiting read asked every replica every 50 ms on a connection of its own, which starved the Raft streams. The partition relay amplified it. Without the relay, TLS handshakes took 55% of a coordinator's CPU and recovery took 4 to 6 s. Forwarded calls now have a limit and a circuit breaker. |
| P7 | `random-faults.yaml`, seed 110, OTLP, 6,500 triggers/s | 41.5 MB resident with an 8 MB buffer, against 40.8 MB | A restarted agent filled its heap before it released its executable pages. 35.0 MB after 79987e3. |

Seeds 110, 201, 202, 203, 205, 212 and 223 ran again after their fixes, and none of these findings recurred. Other reports of the
checker had other causes:

- Two of its rules did not fit the new workload. One looked for a lost buffer only from the host's first stored span, which can
  now be later than the export. The other did not allow that a later trigger changes `unreachable` to `evicted`. A second model
  checked both corrections and tightened one.
- Seeds 205, 212 and 223 had an `unlisted_host` for 1 to 4 requests each. The trigger waited 9 s or more in a dead agent's queue or
  a paused coordinator, and the only span was overwritten before the acceptance. A trace with no record now lists every host with
  under 20 s of history.
- Seed 222 had one `unexplained_loss`, for a span 0.17 s inside the host's `history_s`. The ring seals all recent records of a trace
  together, so a span can leave with an older one of its trace. `history_s` now excludes such spans.
- In the first run of seed 202 one late span was not stored in the 52 s before its buffer was deleted. Agents had discarded 22,286 of
  26,370 reminders unsent, 22,142 of them within 0.5 s of their start. Reminders are now repeated on a route change.

Seeds 202, 205, 212, 222 and 223 passed at commit 7ee058f, which has those three fixes.

**Pins after a storm.** Short fleet runs had ended with 834 and 2,045 pins. A local storm with half of the triggers refused and two
leaders lost in its last second had 1,508 pins 15 s later, all provisional, and none after 32 s. A trigger with an unknown
outcome keeps its provisional pin for 30 s.

### Runs at commit 311651a

| Run | Requests | Violations |
|---|---|---|
| `random-faults.yaml`, seeds 301 to 310 with 6 coordinators and 311 to 320 with 3. Each restarts all coordinators once. Shared machine, all valid. | 4,799,540 | 0. No pin remained. |
| `test/promises`, seeds 401 to 404, 180 s each, 3 to 6 coordinators, faults of up to 2 to 40 s | 90,000 | 0. Agents peaked at 27, 54 and 84 MB with buffers of 8, 32 and 64 MB. |
| Nine virtual machines: `retrace-sim` with 24 agents | 1,528,699, of which 3.9% refused | 0 |
| The same run: the client whose clock went 1 h ahead | 39,750 | 0 |
| The same run: the client whose clock went 1 h back | 39,750 | `unreported_drop` for 3 requests |

The nine machines were 6 coordinators and 2 clients with 4 agents each, all with 3 cores, and the simulator with 6. They used mutual
TLS, disks that drop unsynced writes, and `--retention 30m`, so that one wrong clock could have expired every trace. The faults
in 280 s were: power loss of one coordinator and twice of all, with their marks deleted; six one-way partitions; a disk at 20 IOPS;
a coordinator's clock 1 h ahead and back again; three agent restarts after a clock step, which all kept their buffers; and a coordinator
replaced by an empty machine. The replacement delayed the second power loss until after the load. The slowest answer took 8.5 s.

**Span timestamps that disagree with the agent's clock.** The client's timestamps do not follow a clock step. The agent distrusted them
and assumed that such a span had waited no time in its exporter, so the request seemed to start after the agent's downtime.
`-span-clock-offset` reproduces that on one machine in both directions (seeds 411 and 412, 7 of 16,000 requests), also as an
`unlisted_host` for a lost buffer.
Commit f70bc7c assumes 6 s instead. The run on nine machines was not repeated after it.

### Runs at commit f70bc7c

All ran on a shared machine, and all were valid.

| Run | Requests | Violations |
|---|---|---|
| `test/promises`, seeds 411 to 413 with timestamps 1 h ahead or behind, and seed 414 with correct ones | 42,000 | 0 |
| `random-faults.yaml`, seeds 321 to 326 and 329 to 342, half with 6 coordinators | 4,799,757 | 0 |
| `storm-faults.yaml`, one run, which met the file's expected ratios and latency | 4,164,089 | 0 |
| `random-faults.yaml` with `ingest: otlp` at 2,000 triggers/s, seeds 327 and 328 | 239,714 | 0 and 188 `silently_partial` |

The last row is the unfixed case of callers with no client span. A temporary build of the simulator's checker confirmed that a warning
named the missing host in all 188. Five of the six OTLP runs on earlier commits of this check also had such violations, 1 to 247 each.

### Runs at commit f8328e4

This commit continues a trace's wait under a new leader. Each seed ran once, on a shared machine.

| Run | Requests | Violations |
|---|---|---|
| `random-faults.yaml`, seeds 351 to 358, the odd ones with 6 coordinators. All valid. | 1,918,751 | 0. No pin remained. |
| `test/promises`, 60 s each: seed 421 with faults of up to 30 s, and seed 422 with 5 coordinators | 12,000 | 0 |

A review of the commit found no defect in P1 or P2. It missed that elections still restarted the settle window and the wait for a dead host.

A review found a rewrite of the soak's leak check (1e1ab17) less strict than the original (3fe1869) in three cases. The restored check
(865e579) is at least as strict as the original in every case, according to a model that did not write it.

### Runs at commit 7ee058f

| Run | Result |
|---|---|
| OTLP seeds 501 and 502 | All 689 missing visits were on hosts whose buffer had been emptied or rolled back. |
| OTLP seed 503 | Of 167 missing visits, 135 came from elections under 6 s apart, which restarted the settle window. Another 30 arrived 3.7 s after an agent's return, and so after its only recheck. |
| Network namespaces on one machine, seed 601, 6 coordinators, 280 s. This run preceded the three fixes above. | 0 violations |

## Third check: shard time and request ages

Another model that had written none of the product reviewed the changes since f8328e4 and repeated the check. The review tested
each suspicion as a script for `TestScripts`.

| Promise | Found by | Result | Cause | Fix |
|---|---|---|---|---|
| P1 | Review | With a dead callee and an election every 15 s, a trace finished only 20 s after the last election, at 140 s. | A host's silence counted from the election, even after the trace's timeout. | 5a1930d |
| P2 | Review | A late span reached a new host, which then failed. A second trigger gave `complete` with no warning. | A new failure counted only if the trace had new spans. | 5a1930d |
| P2 | Review | An unverified host of an exact trace returned during an election, and overwrote its span before it was asked. | The new leader rechecked only unresponsive hosts. | 5a1930d |
| P2 | `test/promises` seed 804: 2 of 12,000 requests | An `incomplete` trace did not list a callee that had overwritten its visit. | The caller's records waited 13 s for a paused agent. Their clock was 1 h behind, so the agent dated them from their arrival. | 7563928 |
| P2 | `random-faults.yaml` seed 719: 1 of 239,437 requests | An `incomplete` trace did not list its origin, which had lost its buffer. | A rollback left the caller with the start of a visit and without its call. With no unmatched call, no host was verified. | 648fe98 |
| P2 | `test/promises` seed 812: 1 of 22,500 requests | An unlisted host. In earlier records, 25 traces were `complete` with no warning for a host whose export they lacked. | After a pause, exports waited in the accept queue for over 6 s, because the agent was at its connection limit. The agent assumed 1 s. | 32b0dcb |

**The checker had excused those 25 traces**, 3 in seed 803, 21 in seed 808 and 1 in seed 810. It judged an export by the time of its
acknowledgement, which the agent itself had delayed. A later revision added the spans to 24 of them. Since 50e5893, a
`complete` trace must hold an export that was sent within 5 s of the trigger, or warn of its host. A second model confirmed that the rule only adds violations,
and the earlier records below were checked again with it.

Two limits remain, and the manual states both. While a host is down, a leader must last over 4 s to finish a trace that waits for it.
A new leader resumes a last broadcast only within 44 s of the first trigger.

**No real machines were available**, so power loss ran on one machine. Six coordinators had a network namespace and a loop-mounted
ext4 image each, with mutual TLS. A power loss shuts the file system down without flushing its journal, removes the network
interface, kills the process and deletes its marks. One run has these faults within 280 s, in an order drawn from its seed:

- Power loss of one coordinator twice, of one with an emptied disk, and twice of all.
- Six one-way partitions of 3 to 25 s, between coordinators and in both directions between coordinators and agents.
- A slow disk, which is frozen 25 times in a row for 0.1 to 0.8 s.
- A coordinator replaced by an empty one at a new address.
- An agent restart about every 17 s, 40% of them without the buffer.

The load is `retrace-sim` with 24 agents at 3,000 triggers/s, and two `promises record` clients with 4 agents and 75 requests/s each.
Their span clocks are 1 h ahead and 1 h behind. All nodes share one kernel and one clock, so no node's own clock is wrong.

Each seed ran once per commit, on 12 to 24 cores of a shared machine. Odd seeds of `random-faults.yaml` used 6 coordinators, except
OTLP seed 727. OTLP runs set `ingest=otlp` and `triggers.2.rate_per_s=1500`, for 2,000 triggers/s. The `test/promises` runs covered 3 to 6
coordinators, longest faults of 1 to 45 s, OTLP shares from 0 to 1, up to 6 MB/s of background spans, and span clocks 1 h ahead and behind.

### Runs at commit 40a91b9, after the last fix

All were valid, and no pin remained.

| Run | Requests | Violations |
|---|---|---|
| `random-faults.yaml`, seeds 1001 to 1020 | 4,803,213 | 0 |
| `test/promises`, seeds 841 to 845. The slowest answer took 8.6 s. | 72,000 | 0 |
| Namespaces, seed 904: the clients; the simulator | 42,000; 839,716 | 0 |
| `storm-faults.yaml`, on the otherwise idle machine. It met the file's expected ratios and latency. | 4,164,089 | 0 |
| OTLP, seed 1022 | 119,912 | 10 `silently_partial`, classified below |

### Earlier runs

An invalid run had a late generator. All its requests were still checked.

| Commit | Run | Requests | Requests with a violation |
|---|---|---|---|
| 3714a14 | `random-faults.yaml`, seeds 701 to 704. Seed 703 was invalid. | 959,585 | 0 |
| 5a1930d | Seeds 705 to 720. Seeds 709 and 717 were invalid. | 3,839,969 | 1 in seed 719 |
| ec43736 | Seeds 723 and 724, both invalid | 479,535 | 0 |
| 50e5893 | Seeds 719 and 731 to 734 | 1,198,127 | 0 |
| 2370432 | Seeds 741 and 751 | 479,561 | 0 |
| 38205b5 | Seeds 761 to 780 | 4,797,395 | 0 |
| 3714a14 | `test/promises`, seeds 801 to 804 | 48,000 | 3 in seed 803, 2 in seed 804 |
| 5a1930d | Seeds 805 to 810 | 90,000 | 21 in seed 808, 1 in seed 810 |
| ec43736 | Seeds 804 and 811 to 813 | 79,500 | 1 in seed 812 |
| 50e5893 | Seeds 803, 808, 810, 812 and 821 to 826 | 185,700 | 0 |
| 38205b5 | Seeds 831 to 835 | 72,000 | 0 |
| 3714a14 | Namespaces, seed 901: the clients; the simulator, which was invalid | 42,000; 839,062 | 0 |
| 50e5893 | Seed 902 | 42,000; 838,918 | 0 |
| 38205b5 | Seed 903 | 42,000; 838,776 | 0 |
| 3714a14 | OTLP, seed 503 with 3 coordinators, and again with 6 (invalid) | 241,212 | 57 and 60 |
| 3714a14, 5a1930d | Seeds 721 (invalid) and 722 | 240,483 | 79 and 69 |
| 50e5893 | Seeds 727 and 728 | 239,089 | 10 and 0 |

**All 285 OTLP violations are the case of callers with no client span.** Each of their 304 missing visits had no stored callee, and a
`host_unverified` warning named its host.

| Missing visits | State of the host |
|---|---|
| 232 | Its buffer was emptied or rolled back after the visit. These include all 123 of seed 503, so neither of its earlier causes recurred. |
| 71 | Its agent was down, or was killed within one export interval. The generator reported dropped exports, which I did not match to spans. |
| 1 | Its agent was down, and no export was dropped. It was a hot host, and the coordinators lost their majority 1.5 s after its return, so it probably overwrote the span. |

## Fourth check: mixed fleets, the feed and erasure coding

Another model that had written none of the product repeated the check, and then wrote these fixes. Each has a regression test.

| Promise | Found by | Result | Cause |
|---|---|---|---|
| P2 | `test/promises` seeds 1101 and 1102: 69 of 18,000 requests | `wrongly_incomplete` | A root arrived in its host's second pin, which counts the stored spans as evicted. The start stayed unknown, so every fault of the last 10 minutes applied. |
| P2 | `random-faults.yaml` seed 1129 with 6 coordinators | 7,964 `unlisted_host`, and 4,797 after the fix | An agent restarted again before its new buffer had an OTLP span, and so recorded no loss for its downtime. |
| P2 | `TestLostBufferIsReported` on busy cores | A trace with a gap did not list a host that had lost its buffer. | The host was no candidate without a registered service, and was probably killed before its first one was registered. |
| P6 | `TestDamagedFragmentIsRebuilt` on busy cores | A read failed with enough intact fragments. | The search for the damaged fragment kept the 500 ms hedge timeout. |

**Not fixed.**

- The other 4,797 requests of seed 1129 lack stock spans from the 7 s after a hot agent returned from a 20 s outage, during which it was also
  slowed. All are `incomplete`, but do not list that host. The exporter reported drops, probably from its full queue. I did not match them to spans.
  Counting the whole retry period as a loss would list the host, and would keep traces incomplete for 8 to 20 s more after every restart.
- A root that is still running, or has a wrong clock, gets a 10-minute period in the first second of a new buffer. The checker reports that as
  `wrongly_incomplete`: 15 requests in seed 1103, whose span clock was 1 h behind, and 1 in seed 1105.

Odd seeds of `random-faults.yaml` used 6 coordinators. Up to six runs shared 32 cores, at 567e299 also with CI. An invalid run had a late
generator, and all its requests were still checked. No pin remained. **No commit has 20 valid runs without a violation.**

| Commit | Run | Invalid | Requests | Requests with a violation |
|---|---|---|---|---|
| eabda88 | `random-faults.yaml`, seeds 1101 to 1104 | 0 | 959,142 | 0 |
| ea86937 | Seeds 1121 to 1140 | 4 | 4,798,278 | 7,964 in seed 1129 |
| 567e299 | Seeds 1129 and 1141 to 1151 | 7 | 2,879,191 | 4,797 in seed 1129 |
| eabda88 | `test/promises`, seeds 1101 to 1103, 90 s each | | 27,000 | 60, 9 and 15 |
| ea86937 | Seeds 1101 and 1102 | | 18,000 | 0 |
| 567e299 | Seeds 1104 and 1105 | | 18,000 | 0 and 1 |

In seeds 1121 to 1140, 3,646,382 traces were `incomplete`, and 2,984,966 of those had every span. Each run crashes a host, which then
cannot verify any later trace. 221,012 traces finished after over 40 s. I did not subtract the time without a leader.

**Changed fault tests.** A model that wrote none of a change read it.

| Change | Result |
|---|---|
| A killed edge service also lists `parent_not_found`. | As strict: the list is still compared exactly. |
| The scale-in stops gunicorn with SIGINT. | The assertions are the same, but no trigger followed the agent's departure any more. The test now also requires such a trace to list the host as `unreachable`. |
| `TestMajorityResumesWhenLastEntryIsMembershipChange` stops the absent node first. | As strict for the membership change. It no longer covers stops in sequence, in which a remaining replica once paired with the absent node and then waited for it. That is a cost of [pairing](replica-rejoin.md). |

## An intermittent failure of `TestRecoveryAfterSIGKILL`

At `2f077fc` it failed once among the package tests, and then in 39 of 240 repeats with 48 processes on 32 cores. The failures that were read had 502 to 506
pins where 501 are allowed. The cause is unknown, and the test is unchanged. One guess is that a pin keeps its slot after a final release while its spill
write is pending, and the test's writer answers no reminder.

## Fifth check: loss after acceptance, and every trigger

A model that wrote none of the product wrote each known case as a test with real processes, and ran it before and after the fixes.

| Case | At `2ede818` |
|---|---|
| All coordinators killed during a burst, then the buffers wrap | 26 to 64 of about 610 accepted traces lost a span. |
| The leader paused instead | 48 to 102 of about 610 |
| A paused or slow agent whose queues are full | 12 to 29 of about 110 |
| Spans younger than `history_s` | 3 to 5 of about 74 were gone. |
| A repeated trigger while a consumer's host is cut off | `complete` |
| A first trigger 11 minutes after a host died | `complete`. The test takes that long, so it needs `-late-window`. The simulation has a scripted case. |
| Twelve stock Go SDKs after an agent outage of 12 and 24 s | 17 and 13 of 36 traces lacked a span; 5 and 1 did not list the host. |
| A plug-in killed before its export, with an unrecorded call or a refused retry | `complete` |
| A Go library process killed with a backlog | Passed |
| SIGTERM with the library or a plug-in attached | `complete` |
| A breadcrumb forwarded in another carrier than HTTP headers, and a paused agent | `complete` |
| A stream that outlasts the status | `confirmed`, with the library and with a stock SDK |
| An agent that is down at its host's first stock call | Only the caller was listed. |

Three first attempts did not reproduce their case:

- `history_s` was right with large or overlapping requests. It was wrong only with many small ones.
- One stock SDK dropped spans, but only while its host was still listed. Twelve cover the jitter of the retries.
- A slow agent lost nothing while the triggered spans were in the newest 85% of its ring.

After the fixes, the `history_s` test once lost 2 of 67 spans. It had read the figure without waiting for the agent to read its queues and free its reserve
of pages. It now waits for both, and still fails at `2ede818`.

**Changed fault tests.**

- A trace that is triggered every 4 s always has a pending trigger, because each is verified up to its own time. Its test now expects each round's
  status from a search, and from a read only after the last trigger.
- `test/promises` allows a host to be listed during the retries of stock SDKs after its outage. With an agent fault every few seconds, 4 and 0 of about
  1,350 traces were then `complete`, which left `silently_partial` nothing to check. Runs now start with 10 s in which only coordinators fail.

`test/promises` now polls after every trigger, and compares each read with the last trigger that it lists. Seed 1 then found a `silently_partial` trace at
`2ede818`, after a repeated trigger. A probe cannot tell an agent's partition from a failure of the coordinators, and only the first excuses a loss, so
partitions must be declared.

| Run with the merged feed, on a shared machine | Stored traces | Complete | Violations |
|---|---|---|---|
| Seeds 1 to 3, 20 to 40 s, 3 and 6 coordinators | 4,470 | 867 | 0 |
| Seeds 4 and 5, 90 s, agent faults 15 and 25 s apart, a wrapping buffer | 17,541 | 12,425 | 0 |

## Sixth check: the merged feed

Another model that had written none of the product ran `random-faults.yaml` with mixed ingest on a shared machine: 19 valid runs of 10 seeds.
**Only seed 2007 had no violation.** `test/promises` passed seeds 2101 and 2103. Seed 2102, whose span clock was 1 h behind, had one
`wrongly_incomplete` trace, which fits the limit for a running root in a new buffer.

| Found by | Result | Cause, from reading the code | Fix |
|---|---|---|---|
| Seeds 2003 and 2004, on saturated cores | Running hosts overwrote accepted spans. | After an election or the loss of a gateway, acceptance waited for no host without a session. | 8266e3e |
| Seed 2001 | 1 `wrongly_confirmed` | An evicted span of a plug-in can be an exporter's copy. | 30e5657 |
| Seed 2001 again | 1 `wrongly_confirmed` | A buffer from an older copy of the disk delivered spans that had been declared lost. | b05f8f8 |

None of the three recurred, but each had depended on timing.

**Not fixed: a pinned span that is lost with its host before it is stored.** The coordinators fail soon after the acceptance, and the host
crashes or loses its buffer after the span would have been overwritten, which is too late for the exemption. The traces are `incomplete` and list the
host. The checker follows the format, so it was not loosened; it counts these apart, as `lost_after_acceptance_in_later_fault`.
A shorter hold of spans (8266e3e) did not remove them: at 4,000 triggers/s, some are always between acceptance and storage.

| Seed | 7 | 1129 | 2001 | 2002 | 2003 | 2004 | 2009 |
|---|---|---|---|---|---|---|---|
| Requests, first run | 14 | 298 | 60 | 1,069 | 572 | 1,566 | |
| With the shorter hold | 8 | 347 | 376 | 1,438 | 100 | 2,323 | 191 |

In seed 2001 spans stayed unstored for 4 s after a restart of all coordinators, also with the shorter hold. The cause is unknown.

**Changed fault tests.**

| Change | Result |
|---|---|
| The takeover during a pause of the coordinator has a server that only answers the handshake. | As strict: it accepts no trigger, and the assertions are the same. |
| Repair after a silent node has 7 nodes in place of 5. | As strict: it keeps one spare node, and then stops as many nodes as there are parity fragments. |
| Writes beside a paused and a full node have 8 nodes in place of 6. | As strict: it keeps two spare nodes. With 6, which need a narrower code, it passed 7 of 7 runs. |

### Runs at commit 02988d1, on real machines

**The seeds, the schedules and `promises check` each had failures.** None was a silently partial trace. Nothing was fixed or repeated afterwards.

**Random faults.** Each of 20 seeds of `random-faults.yaml` ran on its own 8-core machine, with 6 coordinators for the odd seeds above 7. All runs were valid and left no pin.
The only kind of violation was `lost_after_acceptance_in_later_fault`, in 16,575 of 4,087,393 accepted requests. Seeds 3002, 3009, 3013, 3016 and 3017 had none.

| Seed | 7 | 1129 | 3001 | 3003 | 3004 | 3005 | 3006 | 3007 | 3008 | 3010 | 3011 | 3012 | 3014 | 3015 | 3018 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Requests | 6 | 301 | 621 | 279 | 3 | 118 | 3,181 | 21 | 981 | 97 | 65 | 7,317 | 1,414 | 1,583 | 588 |

Seeds 3002, 3005, 3007, 3013 and 3018 had no `complete` trace, so they could not reveal a silently partial one.

**Schedules.** Of the 5,000,000 schedules of `TestSimulation` from seed 100,000,000, 28 failed. Whether the engine or the oracle is wrong was not established.
To reproduce one, run `go test ./internal/coordinator/traversal -run 'TestSimulation$' -seed SEED -schedules 1`.

| Failure | Seeds |
|---|---|
| `incomplete` with `unreachable` hosts, although nothing was lost | 100244905, 101161887, 101271502, 101599552, 101607431, 101832037, 101869190, 101927821, 102060458, 102064448, 102184310, 102649709, 102969384, 103897007, 104417702, 104586114 |
| The same with `history_expired` for forgotten hosts | 103893930 |
| A host listed as `unreachable` without a cause | 100021218, 100711617, 101274465, 102684539, 103581528 |
| The same as `buffer_lost` | 102351227, 103261567, 103333302, 104981615 |
| The same as `spans_dropped` | 103285310 |
| Finished 40.4 s after its trigger | 103979959 |

**The independent check.** Six coordinators served two machines with four agents and one `promises record` client each, for 240 s, with mutual TLS. The faults were a
power loss of one coordinator and then of all, four one-way partitions, a disk at 20 operations per second, a replaced machine, a step of one hour in a coordinator's
clock, and an agent killed every 20 to 25 s from 70 s on, half of them with the buffer. The check received these as declared faults.

| Client | Requests | `complete` | Whole but `incomplete` | `wrongly_incomplete` traces | `invalid_response` | Other violations |
|---|---|---|---|---|---|---|
| Correct clock | 18,000 | 5,069 | 10,079 | 1 | 0 | 0 |
| One hour behind from 60 s | 18,000 | 5,038 | 10,125 | 18 | 2 | 0 |

The sampled `wrongly_incomplete` traces list `buffer_lost` and `spans_dropped`. The 18 may be the limit that P2 states for a wrong clock. The one with a correct clock is
unexplained. Both invalid responses were the 429 of the read budget, from the coordinator that was partitioned. `retrace-sim` ran against the same
coordinators with 24 agents, and had no violation in 665,142 accepted requests.

## Acceptance after the spans are stored

**Problem.** For each `lost_after_acceptance_in_later_fault` of five seeds, a temporary build of the checker printed the times of the span, its admission and its answer.
Three causes were possible: a slow product, a checker that departs from the format, or an outage that no recovery can shorten.

| Seed | Requests | Most were admitted at | Majority lost at | The host lost its buffer at |
|---|---|---|---|---|
| 3012 | 8,281 | 9.5 to 12.6 s; 41.5 to 44.33 s | 12.64 s; 44.36 s | 15.3 s; 46.8 to 51.0 s |
| 3006 | 2,601 | 0.3 to 1.07 s; 41.5 to 43.33 s | 1.10 s; 43.42 s | 6.0 s; 51.2 s |
| 3015 | 582 | 12.0 to 15.04 s | 13.68 s and 15.08 s, in four shards | 18.4 s |
| 3014 | 445 | 42.75 to 43.25 s, just after an election | 45.77 s | 51.6 and 52.3 s |
| 1129 | 298 | 31.75 to 32.0 s | 34.41 s | 38.9 s |

I found no departure of the checker from the format. A hot host has under 3 s of history, and every seed stops all coordinators for up to 7 s. Most spans had been
unstored for 0.5 to 3 s, which fits a busy leader's waits for the fold and for the status. Some were admitted 30 ms before the outage, so no shorter hold and no faster recovery reaches zero.

| Option | Verdict |
|---|---|
| Shorter holds, faster elections and reconnection | Not built. Each leaves the last milliseconds. |
| A coordinator without a majority takes custody of pins | Not built. No coordinator runs in a full restart. |
| **Answer "accepted" once a committed revision holds the hosts' answers** | Built. The wait ends after 3 s, and leaves out hosts that lag by 0.5 s, because a silent host must cause no refusal. A trace that would hold its spans for longer than the status delay stores them then. |

Each seed ran once per version, two or three at a time on 6 cores. All runs were valid unless marked.

| Version | Seeds | Requests with a violation |
|---|---|---|
| A batch waits for its slowest trace | 3006, 3012, 3014, 3015 | 0 |
| Triggers are answered after each commit | 1129, 3001, 3003, 3005, 3007, 3008, 3010, 3011, 3018 | 18 in seed 3008 |
| A correction of the shard time ends no wait | 7, 1129, 3001, 3002, 3008, 3012, 3014 | 0 |
| The hosts' lag adds to the hold | 1129, 3002, 3006, 3008, 3012, 3014, 3015 | 251 in seed 3014 |

The 18 were admitted in one millisecond, 60 ms after an election that followed 8 s without a leader. A new leader adds such an outage to the shard time when the first host answers.
A scripted test showed that this step ended the wait for the spans, and also the older wait for reconnecting hosts.

**Cost.** `storm.yaml` with 32 hosts for 18 s on 6 cores, alternately before and after. Acceptance latency is that of shard 0, and is rounded up by at most 26%. No run had a violation.

| Load | Figure | Before | After |
|---|---|---|---|
| 40,000/s, nothing refused; third version | Coordinator CPU per trace, µs | 40.1, 43.3, 43.5 | 39.9, 38.8, 42.4 |
| | Acceptance p50, ms | 162, 202, 257 | 408, 408, 508; 646 in the first version |
| | Acceptance p99, ms | 321, 321, 508 | 646, 646, 804 |
| | Stored p50, ms | 369, 376, 469 | 424, 424, 469 |
| 82,000/s, coordinators on one core; last version | Complete traces of the storm, thousands | 355, 279, 330 | 316, 272, 267 |
| | Pin p99, ms | 1,720, 1,863, 1,620 | 773, 686, 743 |
| Seed 3002, probably on saturated cores, one run each | Accepted; refused; violations | 87,270; 93,069; 2,296 | 21,813; 135,115; 0 |

One pair in overload gave 379 and 314 thousand with the third version, so the last change has no proven gain. The cause of the lower goodput is not established. The agents' limit on waiting
triggers is the first suspect. In seed 3002 leaders change every few seconds, and each change makes the agents submit more unanswered triggers again. The design was kept
because it ends a loss of data. Limits on concurrent HTTP triggers now allow a lower rate, which was not measured.

## The two reports of `promises check`

**`invalid_response`.** The API documents a 429 for a read that has waited 5 s for memory. Reads on a partitioned coordinator hold their memory while they wait for a shard.
The checker now allows that answer after 5 s. An earlier one, or one to the final read, is still a violation.

**`wrongly_incomplete` with a correct clock** reproduces on one machine with no fault but nine emptied agent disks: 4 of 13,000 requests in seed 3101, listing `buffer_lost` and `spans_dropped`.
In the one that I traced, the root started within about a second of the creation of its host's buffer and was triggered while it ran. A running visit has no timestamp, and a new buffer assumes
that its input has waited for 10 minutes, so every earlier fault counts. P2 states that limit. The record from the real machines was not examined. The leader kept
the earliest start that any report gave, even once the root's span dated the request. That was [fixed later](#periods-that-started-too-early).

## Twenty seeds with acceptance after storage

The lower goodput above had a cause in admission: every trigger that had waited for 330 ms counted as a gateway's backlog, although most waited for storage.
`production.yaml` with 40 hosts at 47,000/s fell from 100% to 60% complete, and returned to 100% with a310358. Each is one run.

| Found by | Fault | Rule now |
|---|---|---|
| Reading the code, after losses on hot hosts in fleet runs | An acceptance did not wait for a gateway that lagged by 1 s. | It waits while the gateway answers (b279846). No fleet run has tested that. |
| Seed 3014, 251 requests | The limit of 3 s probably ended the wait before the commit. | It ends only the wait for hosts (9d14da4). |
| Seed 3009 at c94767f, 125 requests | Three of six coordinators were down, probably all those of one agent. It overwrote spans that were accepted 1 s after the last went silent. | An acceptance waits 5 s for the hosts of a silent gateway (abae630). |

At c94767f, 18 other seeds were valid with no violation, and seed 3002 was invalid on 6 cores. At abae630, each of the seeds 7, 1129 and 3001 to 3019 ran once on its own
8-core machine, with 6 coordinators for the odd seeds above 7. **All 21 were valid and had no violation.** Of 5,040,708 requests, 3,544,183 were accepted, 515,692 had no
stored trace and 742,873 were `complete`. The cost is availability under faults: 70% of the requests got "accepted", against 85% at 02988d1. Most of the others were stored anyway.

All 5,000,000 schedules of `TestSimulation` from seed 500,000,000 passed at abae630. They do not call `PrepareAcceptance`, which only scripted tests and the runs above cover.

## Real machines with acceptance after storage

`test/promises` ran against dacded8 on 6 coordinators of 2 cores and 2 client machines with 4 agents each, with mutual TLS: seeds 4106 and 4107, 75 requests/s each for 170 s.
The faults were a power loss of one and of all coordinators, two one-way partitions, a disk limited to 20 IOPS, a coordinator clock 1 h ahead, a replaced machine, and a
client whose span clock was 1 h behind. No agent was killed.

**There was no violation in 25,500 requests.** The final reads found 11,328 and 11,275 traces `complete` and none `incomplete`. 6,745 reads got 429, and the slowest answer took 8.5 s.
The coordinators used about 77% of their cores at this low rate, which is not explained.

## A false match released spans that nothing had stored

`production.yaml` at 70,000/s had one `lost_after_acceptance` in 2.2 million triggers, on a hot host with 2.9 s of history. My guesses were an evicted source record, the pin spill and
the leader's restart in that run. All were wrong. Logs on every path that marks a span as evicted caught a second case in 12 further runs with 18 million triggers.

The request had the 40-bit key of another trace's trigger, and was then triggered itself. The leader had found no revision and had sent a dismissal, and then a final release in case the trace had
expired. An agent ignored the dismissal if the pin had been provisional or had matched again, and took the release to mean that the spans were stored. One host then reported its span as evicted,
and **another reported nothing and was not listed.** I estimate one such request in 10 million during a storm. The earlier losses on hot hosts in fleet runs were not examined for this cause.

A trace with no revision now gets one message, `Discard`, which never marks a span as stored. A pin that only the feed has made firm answers every later key.
No test had two traces with one key. `TestSimulationWithSharedKey` has, and fails within its first 2,000 schedules with the old release.

In the same runs, 90 to 460 traces each were wrongly `history_expired`: an agent reported a stored trace as overwritten between the evictions of two of its fragments. A unit test covers the fix.

## Acceptance inside the engine

| Check | Commit | Result |
|---|---|---|
| Random faults, seeds 1129 and 4001 to 4020, with 6 coordinators for the odd ones | c64fd4d | 21 valid, no violation. Of 5,041,159 requests, 3,652,128 were accepted and 904,802 `complete`. |
| 5.04 million schedules, and 0.5 million with a shared key | c64fd4d | 57 failed the new check of an acceptance. Each had a host over 0.5 s behind, which P2 exempts. They pass with that exemption (2fd5526), which an independent review found as strict as P2. It trusts the leader's figure for the lag. |
| `test/promises` on real machines, seeds 77128 and 77129, with all fault kinds and killed agents | c64fd4d | Of 27,750 requests, none was wrongly incomplete and one was an `unexplained_loss`. Its span was written on a host just after a partition, the host later lost its buffer, and the trace listed it. An independent diagnosis found that the checker ended the window of the loss at a read that began before the write. a05c515 fixes that. |
| Random faults, seeds 1129 and 5000 to 5010; 960,000 schedules | a05c515 | 12 valid, no violation; all passed |
| `incident.yaml` for 60 s, overloaded by steal time | 6b8915f | One `unlisted_host`: an incomplete trace listed a partitioned host, but not the paused host that had triggered it. Probably only the partitioned host held a record of that visit. a1f6b9d lists such an origin. The run was not reproduced. |

## The independent check at 5892bb7

A model that had written none of the code ran each seed once. **No run at this commit had a violation or a wrongly incomplete trace.**
A status count is that of the first finished read, then that of the final read.

| Seed | Coordinators | Requests | `complete` | `incomplete` | Whole but `incomplete` | Slowest answer |
|---|---|---|---|---|---|---|
| 92001 | 3 | 6,000 | 531, 397 | 4,374, 4,508 | 2,612, 3,734 | 8.5 s |
| 92002 | 6 | 4,800 | 555, 367 | 3,609, 3,797 | 2,434, 3,545 | 7.9 s |
| 92003, Go library only | 6 | 5,000 | 1,827, 1,391 | 1,750, 2,186 | 1,349, 1,992 | 8.5 s |
| 92004 | 3 | 6,000 | 1,237, 831 | 3,896, 4,302 | 2,788, 4,192 | 5.5 s |
| 93005, real machines | 5 | 16,000 | 13,854, 13,874 | 84, 64 | 14, 1 | 8.6 s |
| 93006, the same run, clock 1 h behind | 5 | 16,000 | 13,759, 13,970 | 240, 29 | 151, 3 | 8.7 s |

In these records no trace was still `collecting` for the first time 40 s after its first 202. Seeds 91001 to 91003 had no violation in 18,300 requests at bee5ecb.
A rehearsal at bee5ecb had 13 `unfinished` traces in `retrace-sim`, because I had set a drain of 20 s, below the 40 s of P1. With 60 s it had none, and two of them finished after 35 s.

**The real machines** had 2 cores each and mutual TLS: 5 coordinators with `--retention 30m`, 2 clients with 4 agents each, and `retrace-sim` with 8 agents at 1,500 requests/s.
The simulator's run was valid, with no violation in 493,874 requests and no remaining pin. The clients sent requests for 320 s.

| Time, s | Fault | Declared as |
|---|---|---|
| 20 to 28 | Power loss of c1, with its marks deleted | `power_loss` |
| 40 to 52 | All that c0 sends is lost. | `partition` |
| 62 to 74 | All that coordinators send to c2 is lost. | `partition` |
| 80 to 157; from 86 | The clock of c3 is 1 h ahead; that of the second client is 1 h behind. | Not declared |
| 92 to 114 | The disk of c4 has 20 IOPS. | Not declared |
| 127 to 133 | Power loss of all coordinators, with their marks deleted | `power_loss` |
| 170 to 231 | An empty machine replaces c2. | `power_loss` |
| 300 to 310 | All that the first client's machine sends to coordinators is lost. | `partition` of its agents |
| 323 to 353 | Two agent upgrades, one restart and one emptied buffer. The replacement delayed them until after the clients' load. | `upgrade`, `outage`, `power_loss` |

**Findings that break no promise.** The advice and the clock correction have since been fixed.

- From 311 to 322 s, c0 lost its peers with no injected fault of its own, and about 1,050 reads got 503. It had no spare CPU throughout the run, and the first client had just
  reconnected. TLS handshakes timed out in that period and may have prolonged it. In one earlier profile of c0, serving HTTP took 49% of the CPU, largely for the check's reads.
- In that period c0 logged `no reachable replica holds` for five shards, with the advice to run `force-recovery --accept-data-loss`. No read lacked a stored span afterwards.
  The repair gives that advice also when no peer has answered.
- During the slow disk, about 1 trigger in 4 got 503 for 10 s. During the partition of c2, about 1 in 3 did. The cause of either share is not established.
- The simulator counted 5,794 `slow_finishes`. It subtracts `accepted_at` from `first_finished_at` without the clock correction, and the four sampled `complete` traces had finished in 8 s.
  The four sampled `incomplete` ones took 36 to 46 s, each across a fault or the stall of c0. The run therefore does not test the 40 s for the simulator's requests.

**What `test/promises` does not check.**

| Promise | Not checked |
|---|---|
| P1 | The 40 s: a trace only has to finish by the end of the drain. Local faults keep the page cache, so only real machines test `fsync`. |
| P2 | `wrongly_incomplete` covers only whole traces, and accepts any reason of a host that had a fault. A declared fault of coordinators excuses every listed host, and a loss that is listed as `unreachable`, unless `lost_after_acceptance` applies. |
| P2 | `lost_after_acceptance` covers only final reads, and exempts a host with any fault before the overwrite. It therefore does not test that a 202 follows the storage of the spans. |
| P2 | The first finished read is polled at up to 1 s, and only after a 202. With frequent agent faults, only 8 to 39% of the final statuses were `complete` and could be silently partial. |
| P4 | Sustained overload and fairness. A trigger whose connection fails within 10 s counts as answered. |
| P5 | Writes to disk or to the network. Only the API is checked. |
| P6 | Two lost disks, a zone of several nodes, forced recovery, expiry, deletion and S3 |
| P7 | The coordinators' memory, `--spill-size`, the library's 64 MiB, and a library call that blocks for under 2 s |

At 5892bb7, the random-fault seeds 1129, 6001 to 6008 and 6010 were valid with no violation, with 6 coordinators for the odd ones. Of 2,398,827 requests, 1,611,076 were accepted and 363,117 `complete`.

In `production.yaml`, about 1 in 100,000 whole traces lists a host that had retired 10 to 20 s before it. A period that is estimated too long is the suspected cause.

`test/promises` ran once more after each later fix. Seed 738291 passed at f7694eb. **Seed 730419 failed at fe73527** (`-rate 100 -duration 40s`, at a load average of 46): one of 5,000 requests
was `wrongly_incomplete` in 12 reads. It had all 9 spans, was triggered while it ran, and listed two hosts whose last faults were 24 and 41 s before the read. That resembles
the case in [The two reports of `promises check`](#the-two-reports-of-promises-check), but it was not diagnosed.

## Periods that started too early

I read every step from a record's arrival to `Facts.Start`, and found five causes. The record of seed 730419 was not examined, so its own cause is not proved. It fits the first row.

| Cause | Too early by up to | Rule since 3395a2d | Test |
|---|---|---|---|
| The leader kept the start of a running root, which includes any stall of its agent. | 10 minutes | A report gives the stall separately. The host's next report replaces it, unless the host has lost records. | `TestSpanOfTheRootReplacesTheStartOfItsOpenVisit` |
| A later pin with no span of its own added that stall again. | 10 minutes | Stored spans count as spans. | `TestStallCountsOnlyUntilASpanDatesTheVisit` |
| An age counted from the trigger or the host's last ack, however much later the host had read it. | The host's lag | A report carries the host's lower bound of the shard time. | `TestLagOfTheRootHostDoesNotMoveTheStart` |
| A compacted span counted as having arrived with the first record of its fragment, which is often its own start. | Its duration | The timestamps date a counted span, and the fragment's last arrival dates its last stock span. | `TestCompactionDoesNotAddToTheAgeOfALongSpan` |
| The entry span of an edge service was stored before it was known as a root, and a revision had no ages. | 10 minutes | A revision keeps each host's start until spans date the root. | `TestStoredEntryOfAnEdgeServiceDatesTheRequest` |

One start was too late, which could have hidden a loss: a second, older root in a later pin did not extend the period (`TestEarlierRootInALaterPinExtendsThePeriod`).

My first design took the latest of the starts that reports gave, because each is a lower bound. That fails when two requests share a trace ID and the older one is exported last.
So a start from spans remains a minimum, and only the stall is replaced.

The host's estimate of the shard time stopped following the feed once it was over 2 ms ahead, so a fast clock could have made a start late. Each section now lowers it by up to 2 ms.

A period still starts early if the root's host lost spans, if a span with a wrong clock arrives during a stall, and by `export_wait` for a stock root. A compacted root still counts its
duration twice if it began in a stall, or if it is a stock span that another record follows. In each case no record proves a later start.

The oracle of `TestSimulation` had allowed a period to start 20 s early, and without limit after an election or any fault of the root's host. It now allows 1 s, and more only if the root's host may have lost spans.
Simulated hosts now report the stall of a new buffer.

| Check | Commit | Result |
|---|---|---|
| 224,000 schedules; `test/promises`, seed 730419 | 3395a2d | Passed |
| 224,000 further schedules, and 32,000 with a shared key; `test/promises`, seeds 8201 and 8202 | a8c040f | Passed |
| Random faults, seeds 8101 and 8102 | a8c040f | Valid, no violation. Only 0.03% and 2.8% of the requests were `complete`, so they test mostly the listed hosts. |
| Seed 8101 before and after | b95b940, a8c040f | 56,807 and 43,787 whole traces listed `buffer_lost`. |
| `production.yaml` on 32 hosts at 35,000/s for 60 s, with upgrades and retirements | 3395a2d | All 2,158,004 traces were `complete`, and no period started over 12 s before its trigger. The retired hosts had been listed at 150,000/s, which was not repeated. |

## Traces that took 14 to 30 s in a storm

Runs of `production.yaml` at 150,000/s had 2 to 5 `unfinished` traces after a drain of 10 s. Most in a run were triggered within 0.4 s of each other, and finished either 30 s later or 12 s after the storm.
Those are the two timeouts of a lost request, 20 s while its host answers others and otherwise 5 s, plus the export wait and the lag.

The scenario upgrades an agent every 2 s. If a session ended between the request for a queued match and the fold of its queue, the fold recorded the new session as the request's, so nothing repeated it.
The queue now keeps the session (80d9084). `TestRequestForAQueuedMatchIsRepeatedOnANewSession` failed before. The delay did not occur at 35,000/s, and the fix has not run at the higher rate.

## The independent check at 3f6e44f and 56809b7

A model that had written none of the product reviewed the changes since b95b940, and ran each seed once for each commit. **It found partial `complete` traces when a service's clock is
ahead of its agent's.** At 56809b7 they remain only within the limit that P2 now states. [trigger-age.md](trigger-age.md#periods-that-started-too-late) has the fixes.

### Changes to the check

- A trace that is `collecting` for 40 s with no new trigger is an `unfinished_trace`. Only the time between consecutive successful polls counts. The longest so far is 34.9 s.
- A trigger whose answer was lost is submitted again, and verifies the hosts again. The check called the resulting `incomplete` a `read_regression` (seed 840007), although P2 allows it.
  It now allows that if the trigger had no answer at the earlier read and `watched_until` has moved. A second reviewer accepted the change.

To test its sensitivity, I dated every root 5 s late. Seeds 840003 and 840004 both reported `silently_partial`.

### Random faults on one machine

Each run has `-rate 100 -duration 40s`, which is 5,000 requests. Three or four ran at once, on a 32-core machine with a load average of 9 to 180.

| Commit | Seeds | Result |
|---|---|---|
| b49b50f | 730419, 840001 (span clock +4 s), 840002, 840005 (span clock -1 h) | No violation. 152,000 new schedules of `TestSimulation` passed too. |
| b49b50f | 840006 | One trace had an `unlisted_host`. Its root had a wrong clock, and started within milliseconds of the end of that host's loss. |
| b49b50f | 840007 | One trace had the false `read_regression`. |
| 045f7e1 | 730419, 840006, 840007, 850001 | No violation |
| 3f6e44f, 56809b7 | The 16 below | **No violation and no wrongly incomplete trace in 80,000 requests each.** The slowest answer took 8.5 s. |

A cell has the count at the first finished read, then at the final read.

| Seed | Further flags | 3f6e44f: `complete` | Whole but `incomplete` | 56809b7: `complete` | Whole but `incomplete` |
|---|---|---|---|---|---|
| 730419 | | 398; 336 | 2,544; 3,572 | 392; 322 | 2,607; 3,638 |
| 840006 | `-otlp-share 0 -span-clock-offset 3s -background-rate 1500000` | 1,187; 860 | 1,979; 2,817 | 1,579; 1,131 | 1,756; 2,620 |
| 840007 | `-otlp-share 0 -max-fault-time 12s` | 3,598; 3,510 | 387; 494 | 3,624; 3,539 | 381; 488 |
| 860000 | | 968; 665 | 2,329; 3,232 | 970; 661 | 2,434; 3,249 |
| 860001 | | 341; 210 | 2,545; 3,578 | 340; 209 | 2,487; 3,498 |
| 860002 | | 758; 475 | 2,509; 3,455 | 764; 477 | 2,466; 3,433 |
| 860003 | | 936; 608 | 2,314; 3,373 | 926; 602 | 2,317; 3,383 |
| 860004 | | 252; 154 | 2,706; 3,677 | 265; 160 | 2,701; 3,717 |
| 860005 | `-otlp-share 0` | 3,468; 3,101 | 305; 717 | 2,755; 2,246 | 950; 1,506 |
| 860006 | `-otlp-share 0 -coordinators 6` | 3,486; 3,123 | 396; 859 | 3,621; 3,275 | 300; 741 |
| 860007 | `-coordinators 6` | 763; 499 | 2,272; 3,168 | 774; 510 | 2,324; 3,125 |
| 860008 | `-background-rate 1500000` | 658; 417 | 2,334; 3,315 | 610; 380 | 2,321; 3,272 |
| 860009 | `-span-clock-offset -1h -fault-gap 3s` | 1,193; 865 | 2,080; 3,130 | 1,196; 871 | 2,092; 3,132 |
| 860010 | `-fault-gap 4s` | 701; 425 | 2,602; 3,888 | 726; 442 | 2,576; 3,869 |
| 860011 | `-otlp-share 0 -background-rate 1500000` | 2,535; 2,084 | 906; 1,755 | 2,490; 2,036 | 955; 1,828 |
| 860012 | `-max-fault-time 12s` | 270; 176 | 2,789; 3,718 | 262; 166 | 2,765; 3,698 |

The further incomplete traces of seed 860005 list a buffer that was lost after their request, so no earlier start explains them. The cause is not established.

### A schedule for late starts

Seed 840006 depends on milliseconds, so I replaced the list of faults, in a copy of the test that is not committed. About every 2 s an agent is killed and its buffer deleted. The other agents are
then paused for 0.75 s, which is too short to be recorded as a stall, and it starts 0.4 s into that pause. The flags are `-otlp-share 0 -rate 120 -duration 25s -max-fault-time 300ms -fault-gap 1500ms`.
Seeds 840010 and 840011 had a pause of 0.5 s and 3,000 requests. **Bold** seeds had `silently_partial` traces.

| Commit | Correct span clock | +0.4 s | +0.8 s | +3 s |
|---|---|---|---|---|
| b95b940 | | | **840013** | 840010, 840012, **840015** |
| b49b50f | 840011, 840014 | | | **840010**, **840012** |
| b49b50f, with a wait of 1 s for a wrong clock | | | 840013 | 840010, 840012 |
| 045f7e1 | | | | **840012**, **840015**, **840016** |
| 3f6e44f | | | **840013** | 840012, 840015, 840016 |
| 56809b7 | 840014 | **840017** | 840013 | 840015 |

After b95b940 had passed twice, I wrongly blamed the new dating. One pass proves little: on a busy machine the pause probably exceeds 0.9 s and is recorded.
The runs of 840010 and 840011 also had the false `read_regression`.

**Not fixed,** and measured only as an age in a unit test: a compacted span of 3 s, whose clock is 5 s ahead and whose start record arrives with it outside any recorded stall, was dated 3 s late at b49b50f
and correctly at b95b940. 984435e takes 0.9 s off that error. P2's limit does not cover the rest, because the lead is compared with the fragment's last arrival.

### Real machines

Seed 870002 ran against 56809b7 at 40 requests/s for 190 s, with mutual TLS. Three coordinators and a machine with two agents had one core each. The client had two cores and three agents.

| Time, s | Fault |
|---|---|
| 12 to 17 | Power loss of c1, with its marks deleted |
| 25 to 33 | All that c0 sends is lost. |
| 39 to 47 | All that coordinators send to c2 is lost. |
| 50 to 98; from 52 | The clock of c1 is 1 h ahead; that of the agents' machine is 2 h ahead. |
| 55 to 70 | The disk of c0 has 20 IOPS. |
| 77 to 81 | Power loss of all coordinators, with their marks deleted |
| 89 to 96 | All that the agents' machine sends to coordinators is lost. |
| 102 to 106 | Power loss of the agents' machine |
| 110 to 166 | An empty machine replaces c2. |

**There was no violation in 7,600 requests,** also when only the agents' partition was declared. The first finished reads had 5,328 `complete` and 1,176 `incomplete` traces, of which 707 were whole.
The final reads had 4,919 and 1,585, of which 1,548 were whole. Nearly all listed `buffer_lost` or `spans_dropped`. The slowest answer took 8.5 s, and the longest collection 22 s.

Seed 870001 ran against 3f6e44f for 330 s with the same kinds of fault, and ended healthy with no pin. **It has no verdict,** because I released the machines before the record was copied.

[The list of what the check omits](#the-independent-check-at-5892bb7) still holds, except for the 40 s. It also allows a period to start 7 s early, and allows the retries of stock SDKs on hosts that have none.
