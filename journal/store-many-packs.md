# A week of packs

**Problem.** Seven days are 7,100 packs and as many blobs in each shard, and 85,200 packs on each coordinator. With that count built from tiny packs, an idle coordinator used 0.43 to 0.61 core, and 0.76 at a storm's rate of new
blobs. An empty disk had 8% of its fragments after two minutes. Each incremental backup read the whole backup. The profiles showed four causes:

- Five tasks of each replica passed over all packs every 300 ms.
- Each closed or expired blob made the leader list every fragment of the shard, on every node.
- Each repaired blob copied the catalog's list of blobs on three replicas, and passed over all packs to find its pages. Repairs ran one at a time, each with its own commit.
- A new leader read all blobs that another leader had rebuilt, so a refill was followed by two more reads of everything.

## Finding what has changed

| Option | Result |
|---|---|
| Longer intervals | Rejected. The cost stays linear, and repair and expiry get slower. |
| An edit counter in the catalog | Not built. It must be in the snapshot, and it says only that something has changed. |
| A persistent tree in place of the slices | Not built. Every reader would change, and a comparison of two versions would still be needed. |
| Compare two catalogs | Chosen. A catalog is an immutable snapshot, and commands only append to its lists, drop their start, or copy them. Where two lists share memory they are equal, so the comparison skips that part. It is linear only after a command that has itself copied the list. |

`catalog.Worklist` adds the packs with unfinished work to that difference. The pack files, the tables and the bucket each have one.

## The audit

An audit now covers ranges of blob IDs: those that have changed, 512 with unfinished work, and once a minute the next 512 in turn. Ranges, unlike lists of files, also find garbage. A node keeps the sorted names of its fragments,
at 40 bytes each, so a listing needs no pass over the directory. A full audit remains for an election and for a change in a node, and any missing answer makes the next one full.

The cost is that a fragment file which vanishes with no event is noticed within 14 minutes, not one. A read or the scrub that meets it still reports it at once.

## Results

Three coordinators on 3 cores and tmpfs, with the same data for both versions. These changes were not timed one by one, except as the last rows show.

| | Before | After |
|---|---|---|
| Idle, cores | 0.43 to 0.45 | 0.047 |
| One new blob per shard in 3 s | 0.76 | 0.060 |
| Refill | 8% of the fragments and 59% of the packs after 122 s | 85 s |
| A search through the refilling node | 503 after 60 s | 0.04 to 0.23 s |
| Also: an idle leader polls its voters' disks every 3 s, not every 0.3 s | | Idle 0.034 |
| Also: 8 concurrent fetches of packs, and a cached count of the backlog, which had taken 27% of the refilling node's CPU | | Refill 74 s |

The storm comparison resolved no difference, but could not have shown one of 5%: other load moved the empty cluster's result between 29,400 and 47,000 traces/s. In profiles of both, periodic tasks were 1 to 4% of the CPU.
Lookups in the index were 1% on the empty cluster and 4% on the full one, which also held the traces of the earlier storms.

With real pack sizes, a refill reached 140 to 180 MB/s on a disk that wrote 310 to 720 MB/s. The cores were saturated: half of the time was system calls, 12 to 15% zeroing of buffers, and 12 to 14% checksums. The receiver's own part
was about 1 core-second per GB, and in production 21 leaders share the rest, so its disk or network should bind. That has not been measured on separate machines.

## Backup

| Option | Result |
|---|---|
| Trust every listed file of the right size | Rejected. A backup would report success over a file that a tool has overwritten. |
| Record a checksum and a time for each file in the manifest | Not built. It changes the format, and detects nothing more without a read. |
| Read only files that are newer than the manifest | Chosen. `verify-backup` reads all, and touches a damaged file, so the next backup replaces it with no further state. |

## What is still linear

- The expiry of a pack compares the end of each blob with the new start, in memory. A Raft checkpoint encodes the catalog, and is due in proportion to its size.
- A purge or a loss copies a list of the catalog for each pack or blob that it rewrites. That is about 1 MB beside a rewrite of 64 MB.
- With `s3`, the leader lists the shard once a day.
- A backup lists all packs, and writes a manifest of all files.
