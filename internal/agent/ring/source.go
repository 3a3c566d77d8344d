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

// sourceTable remembers where in a tier's summary log the recently used sources are.
type sourceTable struct {
	positions     map[uint64]sourceLocation // By hash of the content.
	appendedBytes uint64                    // Of all sources.
	scratch       []byte

	renewedFrom, renewedTo uint64 // The last argument and result of renewSource.
	renewed                []byte
}

// internedSource is the last argument and result of internSource.
type internedSource struct {
	otlp.Source // It aliases encoded.
	isPlugin    bool
	encoded     []byte
	position    uint64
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

// readSource returns the body of the source at position, which is not evicted.
func (r *Ring) readSource(position uint64, scratch *[]byte) []byte {
	summaries := &r.getTier(position).summaries
	return summaries.readBody(summaries.readFrame(position), scratch)
}

// internSource returns the position of a recent frame in the base tier that holds source.
func (r *Ring) internSource(source *otlp.Source, isPlugin bool) uint64 {
	last, base := &r.lastSource, r.getBaseTier()
	if r.isSourceRecent(base, last.position, len(last.encoded)) && isPlugin == last.isPlugin &&
		bytes.Equal(source.Scope, last.Scope) && bytes.Equal(source.Resource, last.Resource) {
		return last.position
	}
	last.encoded = codec.AppendBool(codec.AppendBytes(codec.AppendBytes(last.encoded[:0], source.Resource), source.Scope), isPlugin)
	last.position = r.findOrAppendSource(base, last.encoded)
	last.Source, last.isPlugin = decodeSource(last.encoded)
	return last.position
}

// renewSource returns the position of a recent frame in t with the base tier's source at position, unless that is evicted or it is in t
// and the free pages are too few. Compaction calls it, because the fragments of the whole recent log may lie between a span's source and
// its own fragment.
func (r *Ring) renewSource(t *tier, position uint64) uint64 {
	table, base := &t.sources, r.getBaseTier()
	if r.isSourceRecent(t, position, 0) || position < base.summaries.tail {
		return position
	}
	sourceBytes := base.summaries.readFrame(position).bodyBytes
	if position != table.renewedFrom || !r.isSourceRecent(t, table.renewedTo, sourceBytes) {
		if t == base && !r.hasSpareCapacity(sourceBytes) {
			t.recordSourceDistance(position)
			return position
		}
		table.renewed = append(table.renewed[:0], r.readSource(position, &table.scratch)...)
		table.renewedFrom, table.renewedTo = position, r.findOrAppendSource(t, table.renewed)
	}
	return table.renewedTo
}

func (r *Ring) findOrAppendSource(t *tier, encoded []byte) uint64 {
	table, hash := &t.sources, xxhash.Sum64(encoded)
	location := table.positions[hash]
	if !r.canReuseSource(t, location) || !bytes.Equal(r.readSource(location.position, &table.scratch), encoded) {
		if table.positions == nil || len(table.positions) >= maxInternedSourceCount {
			table.positions = map[uint64]sourceLocation{}
		}
		location = sourceLocation{r.appendFrame(&t.summaries, frameSource, WatchNone, encoded), table.appendedBytes}
		table.positions[hash] = location
		table.appendedBytes += uint64(frameHeaderBytes + len(encoded))
	}
	t.recordSourceDistance(location.position)
	return location.position
}

func (r *Ring) canReuseSource(t *tier, location sourceLocation) bool {
	distance, sourceBytes := t.summaries.head-location.position, t.sources.appendedBytes-location.appendedBytes
	return location.position >= t.summaries.tail && distance <= r.GetPoolBytes()/maxSourceDistanceShare &&
		distance-sourceBytes <= max(r.GetPoolBytes()/sourceRenewalShare, sourceBytes)
}

// isSourceRecent is a shortcut for the sources that canReuseSource accepts by their position alone.
func (r *Ring) isSourceRecent(t *tier, position uint64, sourceBytes int) bool {
	return position >= t.summaries.tail && t.summaries.head-position <= r.GetPoolBytes()/sourceRenewalShare+uint64(sourceBytes)
}
