package assembly

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRepeatedTriggersKeepATraceCollectingForAtMost40Seconds(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		for age, expected := range map[time.Duration]string{37 * time.Second: client.StatusCollecting, 40 * time.Second: client.StatusIncomplete} {
			triggers := []model.Trigger{{Name: "slow", Host: "a", AcceptedAtUnixMicro: time.Now().Add(-age).UnixMicro()}}
			latest := manifest.Manifest{Status: model.StatusComplete, StoredAtUnixMicro: time.Now().UnixMicro(), Triggers: triggers}
			trace, err := describeTrace(&latest, &model.StoredTrace{Revisions: make([]model.Revision, 1), Pending: triggers})
			require.NoError(t, err)
			require.Equal(t, expected, trace.Status)
			require.Equal(t, expected == client.StatusIncomplete, len(trace.Missing) == 1)
		}
	})
}

func TestStreamingRequestKeepsItsStatusUntilTheNextOne(t *testing.T) {
	for activeDuration, expected := range map[time.Duration]string{time.Second: client.StatusCollecting, 38 * time.Second: client.StatusIncomplete} {
		facts := manifest.Facts{TriggeredAt: time.Hour, End: time.Hour + activeDuration, HasGap: true}
		stored := model.StoredTrace{Pending: []model.Trigger{{Host: "a"}}}
		for _, revision := range []manifest.Manifest{
			{Status: model.StatusIncomplete, Facts: facts, StoredAtUnixMicro: 1, Gaps: []manifest.Missing{{Host: "a", Reason: model.ReasonStillRunning}}},
			{Status: model.StatusCollecting, Facts: facts, StoredAtUnixMicro: 2},
		} {
			stored.Revisions = append(stored.Revisions, model.Revision{Manifest: revision.AppendRecords(revision.AppendStatus(nil))})
		}
		trace, err := new(Assembler).mergeRevisions(stored)
		require.NoError(t, err)
		require.Equal(t, expected, trace.Status)
		require.Equal(t, 2, trace.Revision)
		require.Equal(t, expected == client.StatusIncomplete, len(trace.Missing) == 1 && !trace.FirstFinishedAt.IsZero())
	}
}
