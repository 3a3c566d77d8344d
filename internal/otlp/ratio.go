package otlp

import "github.com/dalmora-pay/retrace/internal/model"

// IsInRatio reports whether the trace is in the given share, from 0 to 1, of all traces. Every host decides alike,
// and a larger ratio includes the traces of a smaller one. The ID is hashed, so it need not be random.
func IsInRatio(id model.TraceID, ratio float64) bool {
	return float64(id.Hash()>>11) < ratio*(1<<53)
}
