package store

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func TestTraceThatIsLargeForTheMemoryLimitRetainsItsPackInsteadOfACopy(t *testing.T) {
	t.Parallel()
	for memoryLimitBytes, isCopied := range map[int64]bool{1 << 30: true, 64 << 20: false} {
		cluster := &historyCluster{startCluster(t, Config{MemoryLimitBytes: memoryLimitBytes}, useSmallBlobs), new(int64), map[string]bool{}}
		first := cluster.buildRevision(historyTraceID, nil, "a", "", false)
		first.Data[0].Blocks = []byte(strings.Repeat("a", 9<<20))
		_, err := cluster.write(first)
		require.NoError(t, err)
		appended := cluster.builder.GetEncoded().Commit
		appended.WrittenAtUnixMicro = time.Now().Add(-time.Hour).UnixMicro()
		cluster.commit(catalog.EncodeAppend(appended))
		cluster.setPendingTrigger(historyTraceID, model.Trigger{Name: "repeated", AcceptedAtUnixMicro: appended.WrittenAtUnixMicro})
		cluster.electLeader(0)
		cluster.storeSpan(historyTraceID, "b", "", true)
		actual := cluster.builder.GetEncoded().Commit
		require.Equal(t, isCopied, actual.RetainedPack != appended.Pack, "memoryLimitBytes=%d", memoryLimitBytes)
		require.Len(t, cluster.readRevisions(historyTraceID), 2)
	}
}
