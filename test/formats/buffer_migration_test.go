package formats

import (
	"math/rand/v2"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// Format version 2 takes pages from the ring, so the migration of a full buffer moves some and evicts the oldest spans.
func TestFullBufferOfTheReleaseKeepsPinsAndRecentHistory(t *testing.T) {
	const writtenCount, recentCount = 40_000, 8000
	directory := t.TempDir()
	output, err := exec.Command(testutil.BuildWithRelease(t, "testdata/fullbuffer"), directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for range 2 { // The second round opens the migrated file.
		opened, err := buffer.Open(buffer.Options{Directory: directory, SpillDirectory: directory, SizeBytes: 64e6, SpillBytes: 64e6})
		require.NoError(t, err)
		for number := range writtenCount {
			if number%10 != 0 && (number < writtenCount-recentCount || number%7 != 0) {
				continue
			}
			expected := append([]byte("\x2a\xa0\x1f"), make([]byte, 4000)...)
			_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(expected[3:])
			_, actual := pinTrace(t, opened, otlptest.NewTraceID(number+1))
			require.Equal(t, [][]byte{expected}, actual, "trace %d", number)
		}
		var ack model.FeedAck
		opened.SetCluster("cluster", 1)
		opened.FinishAck(func(*model.Report) {}, &ack)
		require.Less(t, ack.Coverage.HistoryAge, model.UnlimitedAge, "version 1 kept no fingerprints")
		require.True(t, opened.HasReceivedOTLP())
		require.NoError(t, opened.Close())
	}
}
