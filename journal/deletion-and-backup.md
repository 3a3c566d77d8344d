# Deletion and backup

## Removing the bytes of one trace

Index entries, export positions and repair all use offsets that are equal on every replica.

| Option | Result |
|---|---|
| Compact the pack | Not built. It moves every later page, so all replicas and their indexes would have to switch at once. |
| Encrypt each trace, and erase only its key | Not built. It needs no rewrite of fragments, but the bytes stay on the disk, and every write pays for a rare operation. |
| Overwrite data and parity in place | Not built. A crash between the two writes destroys the redundancy of other traces. |
| Write new files with zeros at the same offsets | Chosen. |

A pack's erasure is a pure function of the catalog, so each replica applies it by itself, also after a restart or after a
repair from a peer that had not erased yet. A blob is rewritten by the code that repairs it.

Copies that no index knows were the hard part: segments and stripes of a leader that lost its term, and stripes that were
abandoned for a slow node. They are truncated, zeroed or deleted once the catalog closes their pack or blob. The purge test
writes both kinds of a former leader and then searches every file.

## Freeing the space

Zeros at the same offsets freed nothing. Sparse files alone do not help on a quiet cluster, where each trace has its own segment and
stripe, and a header sits in nearly every block. So a segment or a stripe with no remaining trace leaves the catalog, and runs of them
become holes. The leader finds such segments by looking for a header directly before each run of erased pages. Walking all headers of
a pack was not built: it takes up to 65,536 requests on S3.

## Finding what to delete

The index cannot prove that a trace lacks an attribute: the key may have been added later, each agent has its own list, and a trace
may have too many values. Recording the indexed keys in each revision was not built, because stored traces lack that record and every write would pay for it.
`delete` reads the spans. A redacted value cannot be decided, so the command fails after deleting the certain matches.

The cluster cannot know its backups or their snapshots. A flag for "a backup was taken" would miss those of earlier releases, so the
message of a purge always names them.

## Backup

| Option | Result |
|---|---|
| Copy the nodes' files | Not built. Fragments are on any node and name their cluster, and the copy would hold all redundancy. |
| Page through search and read each trace | Not built. It misses late revisions of traces that an earlier run copied. |
| Copy ranges of each shard's log as self-contained segments | Chosen. It restores into any shard count and back end. |

A restore takes a location between two of the collector's segments, and holds later ones back until it is proposed. The
collector therefore needs no change, and a cluster can take triggers during a restore.

A mirror is dangerous after a forced recovery: the next scheduled backup would remove the only copy of what the shard
lost. A pack may therefore leave the backup only if it lies below the shard's expiry position.

That was not enough. A pack that had lost spans kept its length, and the next deletion in it made the backup copy it again, without those spans.

| Option | Result |
|---|---|
| Filter the old files instead of copying again | Not built. Once its tombstone has expired, a deleted trace cannot be told from a lost one. |
| Refuse only when a file would be replaced | Not built. The failure would come days later, and the deletion of a lost trace might never reach the backup. |
| Record the lost bytes of each pack, and refuse any change | Chosen. It errs toward refusing: it counts every damaged blob of the pack's term that ends after its start. |

## Repair by restore

A second copy of a lost page beside the others would outlive them, and leave a partial trace after their expiry. So a repair writes one page with
all revisions, as a late trigger does. A restore first learns which traces are damaged, and reads the backup a second time only if there are any.

## A write that ends after the seal

`PurgeRemovesEveryCopy` failed once in CI, and in none of over 130 repetitions. By reading: a replica cut off a former leader's uncommitted bytes only when it first marked the pack complete, so
a write that ended later stayed. A unit test shows that fault, and a replica now truncates whenever it holds bytes beyond a sealed pack's length. That it caused the failure is likely, not proved.
