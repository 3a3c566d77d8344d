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
