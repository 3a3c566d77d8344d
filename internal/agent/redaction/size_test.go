package redaction

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

func formatEach(count int, format string) (texts []string) {
	for index := range count {
		texts = append(texts, fmt.Sprintf(format, index))
	}
	return texts
}

func TestLargestValidConfigFitsTheSmallestAgent(t *testing.T) {
	for name, createConfig := range map[string]func(count int) Config{
		"short patterns":   func(count int) Config { return Config{Patterns: formatEach(count, `[a-m]%d[a-z0-9]{4,}`)} },
		"long patterns":    func(count int) Config { return Config{Patterns: formatEach(count, `%d[a-z0-9]{60}`)} },
		"anchored classes": func(count int) Config { return Config{Patterns: formatEach(count, `^%d\pL{2,20}$`)} },
		"classes":          func(count int) Config { return Config{Patterns: formatEach(count, `%d\pL{2,20}`)} },
		"keys":             func(count int) Config { return Config{Keys: formatEach(16*count, `*%d.secret`)} },
	} {
		count := 512
		require.Error(t, new(createConfig(count)).Validate(), name)
		for new(createConfig(count)).Validate() != nil {
			count -= 1 + count/64
		}
		before := testutil.MeasureLiveHeapBytes()
		redactor, err := New(createConfig(count))
		require.NoError(t, err)
		random, text := rand.New(rand.NewPCG(1, 2)), make([]byte, 100)
		for range 100 { // Fills the DFAs.
			for index := range text {
				text[index] = "0123456789abcxyz"[random.IntN(16)]
			}
			if redactor.redactText(text); redactor.keyPattern != nil {
				redactor.matchKey(text)
			}
		}
		usedBytes := testutil.MeasureLiveHeapBytes() - before
		runtime.KeepAlive(redactor)
		t.Logf("%s: count %d takes %d bytes", name, count, usedBytes)
		require.Less(t, usedBytes, int64(3_000_000), name)
	}
}
