# The plug-ins write the agent's queue

## Problem

Every span is recorded, so the main cost of Retrace is paid inside the services. Over OTLP a plug-in cost as much as a stock SDK: 2.9, 96 and 14.2 µs per span in Java, Python and Node.js.
At 117,000 spans/s the Java plug-in lost 5.6% of its spans in a cold JVM, and 22,927 in a pause of its agent of 300 ms. A frozen process delayed the status of every trace, and a killed one marked them all.

## Design

The thread that ends a span encodes it and writes one frame to the [queue](../docs/formats/queue.md). The visit logic is unchanged, because the queue carries the same text lines as OTLP.
One backlog of encoded records serves a full queue, the time before the handshake, and OTLP. So a process can fall back to OTLP at any moment with all its records, and each language has one encoder.

| Question | Chosen | Rejected |
|---|---|---|
| Publishing | A frame with a checksum, in one write | A head word: Node.js would need two system calls of 1.2 to 2 µs for each span, and Python has no memory fence for arm64. |
| Visit records | The text lines | Binary events: Python has no AES for the breadcrumb, and OTLP would need a second format. |
| When Node.js writes | At the end of each span | Once for each turn of the event loop. It would save about the 1.3 µs by which the queue costs more than OTLP, and lose the ended spans of a request that blocks and is then killed. |
| Java 8 | One jar. Reflection finds the Unix socket and the fence, and Java before 16 uses OTLP. | Class files for Java 16 in the same jar, which older classpath scanners reject |
| Java's subqueues | One, under a monitor that is held for the checksum and the copy | Several: they divide the space, and the order of one backlog is simpler. Contention on many cores is not measured. |
| A socket that gives no queue | OTLP once the agent answers over HTTP; until then, wait | OTLP at once: a service that starts before its agent would use it for ever. |
| A Python finalizer or signal handler that ends a span within a write | One reentrant lock, and a list of postponed writes | Two locks, which such a call takes in either order |

## What failed on the way

- **Java still lost spans,** 6,524 of 1,170,000, with a backlog of 64 MiB that only a background thread moved, on two busy cores. Now each write first moves four items, and the backlog has 128 MiB.
  The two changes were measured only together.
- **A late mark of a failed connection.** Node.js learns of a refused connection after its event loop has run again. It then marked the presence file of an agent that had started meanwhile, and the next agent reported a loss. It now marks only a failure of the last 10 ms.
  That still failed once when the host's first agent started within those 10 ms, so the file must also have existed before the attempt. A later agent that starts within them can still get a false loss at its next restart.
- **gevent.** Greenlets survive a fork, so the parent's reader would reconnect from the child with the parent's queue ID. They now block there. The child's own start at its first span, because gevent resets its loop after Python's fork hooks.
- **The first benchmark was wrong for the stock Java SDK,** which dropped spans with batches of 512 on busy cores. It now has batches of 4,096, and the benchmark compares the agent's count with the generator's.

## The own tracers

With the queue alone, the SDK's span was most of the cost in Python and Node.js. A separate implementation of the API would have to repeat the limits and the cleaning of attributes of each SDK version.
So the own tracer replaces only `start_span`, and creates an object of the SDK's class. In Python that object adds the SDK's lock and bounded containers at their first use.
It is selected for each span that no other processor would use, so it needs no setting, and it also serves the unsampled spans of a service with a second pipeline.
`TestOwnTracerGivesTheSpansOfTheSDK` compares both ways under five SDK versions.

| Change, in a tight loop | Python, µs per span | Node.js |
|---|---|---|
| Own tracer and direct encoder | 26.7 | 5.8 |
| Keep each key's latest encoded attribute. In Python also no `__getattr__`, and defaults in the class. | 19.4 | 5.1 |

These are the minima of single runs on a busy machine. Six of the benchmark's eight attributes are constants, so spans with only unique values gain less. Java has the same cache; its gain alone was not measured.

## Result

[The manual](../docs/plugins.md#cost) has the figures after [further work](plugin-span-cost.md). The aims were a half, a fifth and a third of the stock SDK's CPU. This design reached 0.50 with the Java SDK, 0.57 under the Java agent, 0.26 in Python and 0.61 in Node.js.

- The benchmark sleeps for 5 ms between bursts, as a service does, and the caches are then cold: Python takes twice as long as in the tight loop. The generator alone costs 6 to 14% of the stock SDK.
- In Node.js the profile is flat. The kernel has 23%, mostly `pwrite`, the checksum 6% and the encoder about 20%. Without any write, over OTLP, the ratio is still 0.53, so a native mapping alone would not reach a third.
- In Python the rest is the interpreter: about 90 calls for each span, built-in ones included. A prototype in C halved the cost, but would need binary packages.
- In a real service most of the tracing cost is the instrumentation's, which no transport changes. Node.js gains nothing there. Four copies of a proxy with two spans a request, side by side at 200 requests/s,
  took 503 µs untraced, 848 with the stock SDK, 888 with the queue and 905 with the plug-in over OTLP. The example's Node.js service cost more with the queue than with the stock SDK in two of three runs; the cause is not profiled.
  The third run of that benchmark shared its cores with this proxy for a minute.

## Open

- Nothing ran on arm64. There the frames need no ordering, and the source table and the words rely on a fence in Java, a lock in Python and the file's lock in Node.js.
- CPython 3.14.8 can leave any lock held if a signal handler raises at the start of a `with` statement; a loop of five lines shows it, and 3.10 to 3.13 do not. With the plug-in's lock, other threads of that process then block.
