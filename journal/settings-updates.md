# Checks on a settings update

## Stale files and weaker redaction

An update replaces the keys that it names. `redaction: {keys: [ssn]}` therefore turned card redaction off, and an old result of
`settings get` undid later changes, both with no message.

| Option | Verdict |
|---|---|
| Merge the fields of `redaction` | Not built. `keys: [ssn]` would still drop the earlier keys, and files that clear a field by omission would change their meaning. |
| Check on the metadata leader before it proposes | Not built. Two concurrent updates would both pass. |
| Check on the API node, and commit the update with the revision that was checked | Built. The state machine ignores an update for another revision, and the API node then checks again. Of 12 concurrent edits of one revision, one commits. |

## Size

The YAML library limits aliases by their count of nodes, so 20,000 aliases of one 80 KB string, 160 KB in all, passed and expanded to 1.6 GB.
It also compares all pairs of a mapping's keys. Settings, rule and configuration files now share one walk that expands aliases
against a budget of 1 MiB, and bounds keys and depth.

A count of patterns does not bound memory, because one expression may repeat a large class. Redaction now has a limit on the estimated
instructions. `TestLargestValidConfigFitsTheSmallestAgent` measures the live heap of the largest valid configuration of each shape:

| Shape | First limit: 16,384, with a fixed weight for each class | 8,192, with the ranges of an anchored class counted per copy |
|---|---|---|
| `[a-m]N[a-z0-9]{4,}` | 252 patterns, 1.7 MB | 252 patterns, 1.7 MB |
| `N[a-z0-9]{60}` | 252 patterns, 3.8 MB | 125 patterns, 2.5 MB |
| `^N\pL{2,20}$` | 18 patterns, 6.3 MB | 3 patterns, 1.1 MB |
| `N\pL{2,20}` | Not measured | 54 patterns, 1.5 MB |
| Keys `*N.secret` | Not measured | 688 keys, 1.2 MB |

The limit applies to new settings and to flags. An agent still applies a larger redaction that the cluster has already stored, because
leaving it out would leak.
