package segment

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
	"github.com/dalmora-pay/retrace/internal/system/bufferpool"
)

// A frame is an encoding byte, a record in that encoding, and a checksum.
const (
	encodingPlain = 0
	encodingMinLZ = 1
)

// frameEncoder compresses each record by itself, so a lookup decodes no other trace. See journal/stored-bytes.md.
type frameEncoder struct{ scratch []byte }

func (e *frameEncoder) releaseScratch() { bufferpool.Bytes.Put(e.scratch) }

// startFrame begins a frame at the end of dst. The caller appends the record and calls finishFrame.
func startFrame(dst []byte) []byte { return append(dst, encodingPlain) }

// finishFrame completes the frame at dst[start:].
func (e *frameEncoder) finishFrame(dst []byte, start int, compress bool) []byte {
	if compress {
		const maxExpansionBytes = 8
		e.scratch = bufferpool.Bytes.Grow(e.scratch, min(len(dst)-start, compression.MaxBytes)+maxExpansionBytes)
		if compressed, isCompressed := compression.Append(e.scratch, dst[start+1:]); isCompressed {
			dst = append(append(dst[:start], encodingMinLZ), compressed...)
		}
	}
	return checksum.Append(dst, start)
}

// DecodeFrame verifies a frame and returns its record, which may alias frame.
func DecodeFrame(frame []byte) ([]byte, error) {
	content, err := checksum.Verify(frame)
	if err != nil || len(content) == 0 {
		return nil, err
	}
	encoding, body := content[0], content[1:]
	if encoding == encodingPlain {
		return body, nil
	}
	if encoding == encodingMinLZ {
		if record, err := compression.Decode(nil, body); err == nil {
			return record, nil
		}
	}
	return nil, fmt.Errorf("%w: body is not valid for encoding %d", checksum.ErrCorrupt, encoding)
}
