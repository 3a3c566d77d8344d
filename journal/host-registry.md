# The cost of a change of the host registry

On a fleet, hosts join, leave and restart several times per second. After each change, every coordinator outside the metadata group
fetched the whole state as JSON, every coordinator wrote it to disk and merged every record into its host table, and each
command copied all records.

| Option | Verdict |
|---|---|
| Send the commands since the caller's version | Not built. Only members of the metadata group have them, and a node may poll any other. |
| A binary encoding of the whole state | Not built. The cost would still grow with the fleet. |
| **Log the names that changed, and send their current records** | Built. A node that got its state from deltas can serve deltas too. The disk holds a base and one delta. |

`BenchmarkPollOneChangeOf4000Hosts` encodes, decodes and applies one response. One run on a shared machine:

| Response | Bytes | Time |
|---|---|---|
| Whole state | 451,710 | 12.5 ms |
| Delta | 243 | 0.034 ms |

What still grows with the fleet is a copy of one pointer per host, and one map operation per host in the hub.

## Hosts that expired

A host that expired without a drain was removed after the late window, and the status then became healthy by itself. It is now archived
instead. An archived host is not in the hub's host table: a node learns the time of a departure anew at each start, so it would
otherwise be unverified in traces again after every restart of a coordinator.
