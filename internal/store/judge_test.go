package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/coverage"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/backup"
)

func TestBackupHasTheStatusOfItsMomentWithoutTheCoverageLog(t *testing.T) {
	t.Parallel()
	source, target := startHistoryClusters(t)
	id := model.TraceID{3}
	revision := source.buildRevision(id, nil, "a", "", true)
	setLiveManifest(&revision, time.Minute)
	source.storeSegments(1, revision)
	directory := t.TempDir()
	for _, step := range []struct {
		silence  coverage.Silence
		expected model.Status
	}{{newSilence("b", time.Second), model.StatusIncomplete}, {coverage.Silence{Host: "b"}, model.StatusComplete}} {
		source.updateCoverage(2*time.Minute, 2*time.Minute, step.silence)
		_, err := backup.Create(t.Context(), source, directory, new(backup.Progress))
		require.NoError(t, err)
		target.restoreBackup(directory)
		restored, err := manifest.Read(&target.readRevisions(id)[0])
		require.NoError(t, err)
		require.False(t, restored.IsLive)
		require.Equal(t, step.expected, restored.Status)
		require.Len(t, restored.ListMissing(), len(step.silence.Exceptions))
		_, target = startHistoryClusters(t)
	}
}
