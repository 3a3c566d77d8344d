# Retention from the latest trigger

**Problem.** Packs expire oldest first, and a trace expired with the pack of its first revision. With `--retention=60s`, a
second trigger was deleted 17 s after its acceptance.

| Option | Result |
|---|---|
| Keep the first pack until the latest trigger expires | Kept only as the fallback. Expiry is a prefix of the log, so one trigger on day 6 doubles the shard's disk use. |
| Copy surviving traces forward when a pack expires | Not built. It looks up every trace of every pack, and the copy races with new revisions. |
| Every later revision carries copies of the earlier ones | Not built. Most traces of a storm get a second revision, which would double the bytes. |
| Packs get a margin of a minute; only a trigger beyond it carries copies | Chosen. |

A status revision or a late span costs one comparison, or one map lookup if it is over a minute old. The copies share one page
with the new revision, so the index, search and export see one row, and no revision is counted twice.

The trigger time comes from the shard's pending triggers, not from the manifest, which keeps only the first of two
triggers with one name and host. Expiry waits for such a trigger. If one is accepted in the moment of expiry, its revision
is stored alone and marked `storage_lost`. The fallback applies if the earlier spans are unreadable for 5 s, or the copies in
one segment exceed 256 MiB or a sixteenth of `--memory-limit`.

**Failure.** The first version subtracted the margin from a pack's age. Without a majority of clocks the age is the lowest
`time.Duration`, so the subtraction overflowed and everything expired. The test for a leader with a wrong clock caught it.
