package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestRepeatedTriggerHasItsEarliestTime(t *testing.T) {
	var stored model.StoredTrace
	for _, acceptedAt := range []int64{20, 10, 30} {
		revision := manifest.Manifest{Status: model.StatusComplete, Triggers: []model.Trigger{{Name: "slow", Host: "a", AcceptedAtUnixMicro: acceptedAt}}}
		stored.Revisions = append(stored.Revisions, model.Revision{Manifest: revision.Append(nil)})
	}
	trace, err := new(Assembler).mergeRevisions(stored)
	require.NoError(t, err)
	require.Len(t, trace.Triggers, 1)
	require.Equal(t, int64(10), trace.Triggers[0].AcceptedAt.UnixMicro())
}
