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
