package assembly

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

func TestLaterRevisionDoesNotShortenTheWatch(t *testing.T) {
	var stored model.StoredTrace
	for _, step := range []struct{ storedSeconds, expectedSeconds int64 }{{600, 600}, {100, 600}, {700, 700}} {
		description := manifest.Manifest{
			Status: model.StatusComplete, Evidence: manifest.EvidenceExact, StoredAtUnixMicro: 1, WatchedUntilUnixMicro: step.storedSeconds * 1e6,
		}
		stored.Revisions = append(stored.Revisions, model.Revision{Manifest: description.Append(nil)})
		trace, err := new(Assembler).Assemble(model.TraceID{1}, stored)
		require.NoError(t, err)
		require.Equal(t, step.expectedSeconds, trace.WatchedUntil.Unix())
	}
}
