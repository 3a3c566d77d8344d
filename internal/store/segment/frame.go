package segment

import (
	"fmt"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/encoding/compression"
)

// A frame is an encoding byte, a record in that encoding, and a checksum.
const (
	encodingPlain = 0
	encodingMinLZ = 1
)

// frameEncoder compresses each record by itself, so a lookup decodes no other trace. See journal/stored-bytes.md.
type frameEncoder struct{ scratch []byte }

// startFrame begins a frame at the end of dst. The caller appends the record and calls finishFrame.
func startFrame(dst []byte) []byte { return append(dst, encodingPlain) }

// finishFrame completes the frame at dst[start:].
func (e *frameEncoder) finishFrame(dst []byte, start int, compress bool) []byte {
	if compress {
		compressed, isCompressed := compression.Append(e.scratch, dst[start+1:])
		if isCompressed {
			dst = append(append(dst[:start], encodingMinLZ), compressed...)
		}
		e.scratch = codec.ResetScratch(compressed)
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
