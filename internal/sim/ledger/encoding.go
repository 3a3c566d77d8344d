package ledger

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/dalmora-pay/retrace/internal/encoding/codec"
)

// Encode returns the recorded answers for MergeEncoded on another machine of the run: a zstd frame with, in key order,
// the difference from the preceding key as a uvarint and the entry as a byte.
func (l *Ledger) Encode() []byte {
	var entries []byte
	var previous Key
	appendEntry := func(key Key, value entry) {
		if value != 0 {
			entries, previous = append(binary.AppendUvarint(entries, uint64(key-previous)), byte(value)), key
		}
	}
	for key := range Key(l.requestCount) {
		appendEntry(key, l.getEntry(key))
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, key := range slices.Sorted(maps.Keys(l.otherSources)) {
		appendEntry(key, l.otherSources[key])
	}
	return zstd.EncodeTo(nil, entries)
}

// MergeEncoded records the answers in a result of Encode. It is idempotent.
func (l *Ledger) MergeEncoded(encoded []byte) error {
	entries, err := zstd.DecodeTo(nil, encoded)
	if err != nil {
		return fmt.Errorf("decompress the answers: %w", err)
	}
	reader := codec.NewReader(entries)
	for key := Key(0); reader.HasMore(); {
		key += Key(reader.ReadUvarint())
		value := entry(reader.ReadUint8())
		if answer := value.getAnswer(); key.getRequestIndex() >= l.requestCount || answer > Unavailable {
			return fmt.Errorf("request index %d has answer %d, expected an index below %d and an answer of at most %d",
				key.getRequestIndex(), answer, l.requestCount, Unavailable)
		}
		l.setEntry(key, value)
	}
	return reader.Finish()
}
