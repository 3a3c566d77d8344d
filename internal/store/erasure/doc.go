// Package erasure stores span data in Reed-Solomon coded blobs on any coordinators, and keeps those blobs redundant.
//
// The leader of a shard splits the span data of a segment, a stripe, into contiguous pieces, adds parity pieces, and
// appends each piece to a fragment file on another node. One is its own, so with one parity piece each byte leaves the
// leader exactly once. The segment that refers to a stripe is written only after every piece is durable. If a node is
// slow or fails, the stripe is written again to a new blob on other nodes. See journal/erasure-coding.md.
//
// Invariants:
//   - A committed layout survives the loss of any one zone, and of as many nodes as its shard may lose.
//   - The committed bytes of a fragment file never change. A repair or an erasure writes new files and then commits them.
//   - A rebuild commits only data that matches the checksums of its payloads, which no rebuild computes anew.
//   - A file is deleted only if catalog.IsFragmentGarbage, which is safe for a former leader too.
package erasure
