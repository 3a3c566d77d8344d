package ring

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const (
	maxInternedSourceCount = 4096
	// A source is appended again once the fragments after it exceed both the pool size divided by sourceRenewalShare and the
	// sources after it. So sources that alternate take about half of the summary log at most, if together they fit in the pool
	// size divided by maxSourceDistanceShare.
	sourceRenewalShare     = 3 * retainedSummaryShare
	maxSourceDistanceShare = 4
)

// sourceTable remembers where in the summary log the recently used sources are.
type sourceTable struct {
	positions     map[uint64]sourceLocation // By hash of the content.
	appendedBytes uint64                    // Of all sources.
	lastPosition  uint64
	last          otlp.Source // It aliases encoded.
	isLastPlugin  bool
	encoded       []byte
	scratch       []byte

	renewedFrom, renewedTo uint64 // The last argument and result of renewSource.
	renewed                []byte
}

type sourceLocation struct {
	position      uint64
	appendedBytes uint64 // sourceTable.appendedBytes before this source.
}

// decodeSource reads a source frame. One of format version 1 ends before isPlugin.
func decodeSource(body []byte) (source otlp.Source, isPlugin bool) {
	reader := codec.NewReader(body)
	return otlp.Source{Resource: reader.ReadBytes(), Scope: reader.ReadBytes()}, reader.HasMore() && reader.ReadBool()
}

// internSource returns the position of a recent frame that holds source.
func (r *Ring) internSource(source *otlp.Source, isPlugin bool) uint64 {
	table := &r.sources
	if r.isSourceRecent(table.lastPosition, len(table.encoded)) && isPlugin == table.isLastPlugin &&
		bytes.Equal(source.Scope, table.last.Scope) && bytes.Equal(source.Resource, table.last.Resource) {
		return table.lastPosition
	}
	table.encoded = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(table.encoded[:0], source.Resource), source.Scope), isPlugin)
	table.lastPosition = r.findOrAppendSource(table.encoded)
	table.last, table.isLastPlugin = decodeSource(table.encoded)
	return table.lastPosition
}

// renewSource returns the position of a recent frame with the source at position, unless that is evicted or the free pages are
// too few. Compaction calls it, because the fragments of the whole recent log may lie between a span's source and its own fragment.
func (r *Ring) renewSource(position uint64) uint64 {
	table := &r.sources
	if r.isSourceRecent(position, 0) || position < r.summaries.tail {
		return position
	}
	stored := r.summaries.readFrame(position)
	if position != table.renewedFrom || !r.isSourceRecent(table.renewedTo, stored.bodyBytes) {
		if !r.hasSpareCapacity(stored.bodyBytes) {
			r.recordSourceDistance(position)
			return position
		}
		table.renewed = append(table.renewed[:0], r.summaries.readBody(stored, &table.scratch)...)
		table.renewedFrom, table.renewedTo = position, r.findOrAppendSource(table.renewed)
	}
	return table.renewedTo
}

func (r *Ring) findOrAppendSource(encoded []byte) uint64 {
	table, hash := &r.sources, xxhash.Sum64(encoded)
	location := table.positions[hash]
	if !r.canReuseSource(location) || !bytes.Equal(r.summaries.readBody(r.summaries.readFrame(location.position), &table.scratch), encoded) {
		if table.positions == nil || len(table.positions) >= maxInternedSourceCount {
			table.positions = map[uint64]sourceLocation{}
		}
		location = sourceLocation{r.appendFrame(&r.summaries, frameSource, WatchNone, encoded), table.appendedBytes}
		table.positions[hash] = location
		table.appendedBytes += uint64(frameHeaderBytes + len(encoded))
	}
	r.recordSourceDistance(location.position)
	return location.position
}

func (r *Ring) canReuseSource(location sourceLocation) bool {
	distance, sourceBytes := r.summaries.head-location.position, r.sources.appendedBytes-location.appendedBytes
	return location.position >= r.summaries.tail && distance <= r.GetPoolBytes()/maxSourceDistanceShare &&
		distance-sourceBytes <= max(r.GetPoolBytes()/sourceRenewalShare, sourceBytes)
}

// isSourceRecent is a shortcut for the sources that canReuseSource accepts by their position alone.
func (r *Ring) isSourceRecent(position uint64, sourceBytes int) bool {
	return position >= r.summaries.tail && r.summaries.head-position <= r.GetPoolBytes()/sourceRenewalShare+uint64(sourceBytes)
}
