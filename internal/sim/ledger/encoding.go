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
// the difference from the preceding key and the entry as uvarints.
func (l *Ledger) Encode() []byte {
	var entries []byte
	var previous Key
	appendEntry := func(key Key, value entry) {
		if value != 0 {
			entries, previous = binary.AppendUvarint(binary.AppendUvarint(entries, uint64(key-previous)), uint64(value)), key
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
		value := entry(reader.ReadUvarint())
		isValid := value.getAnswer() <= AcceptedUnstored && int(value>>answerBits) < len(delayBounds)
		if key.getRequestIndex() >= l.requestCount || !isValid {
			return fmt.Errorf("request index %d has entry %#x, expected an index below %d and a valid entry", key.getRequestIndex(), value, l.requestCount)
		}
		l.setEntry(key, value)
	}
	return reader.Finish()
}
