# H2: an agent outage exhausts the heap of a service

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `OutOfMemoryError` in Java with 64 KB attributes. Node.js aborted and Python grew in the same way.
- **Cause:** The queue was bounded only by its count of items.
- **Fix:** Each plug-in estimates the bytes of a span. Queued and in-flight spans have 64 MiB by default, and at most an eighth of a limited heap. A
  dropped span is counted. The Go backlog was already bounded in bytes.
- **Test:** `TestQueueOfLargeSpansIsBoundedInBytes`.
- **Cost:** One pass over the attributes of every span; not measured. A string that several spans share counts once for each, so a burst above the
  limit now drops spans.
