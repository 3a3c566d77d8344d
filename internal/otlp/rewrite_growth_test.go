package otlp

import (
	"bytes"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowthOfManyValuesLeavesLittleGarbage(t *testing.T) {
	const attributesField, valueField, arrayField, elementField = 9, 2, 5, 1
	array := bytes.Repeat(appendChild(nil, elementField, []byte{0x18, 1}), 500_000)
	span := appendChild(nil, attributesField, appendChild(nil, valueField, appendChild(nil, arrayField, array)))
	placeholder := AppendStringValue(nil, []byte(RedactionPlaceholder))
	rewriter := Rewriter{ReplaceValue: func(_ []byte, value Value) Value {
		if _, isNumber := value.GetNumber(); isNumber {
			return placeholder
		}
		return nil
	}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	rewritten := rewriter.AppendSpan(nil, span)
	runtime.ReadMemStats(&after)
	require.Greater(t, len(rewritten), 3*len(span))
	require.Less(t, int(after.TotalAlloc-before.TotalAlloc), 4*len(rewritten))
}
