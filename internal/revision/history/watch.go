package history

import (
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// EndWatch withdraws the promise of a watch beyond nowUnixMicro from revisions that move to another cluster, whose hosts do not
// know the trace's key.
func EndWatch(revisions []model.Revision, nowUnixMicro int64) {
	for index := range revisions {
		// A read of the trace reports the error.
		if stored, err := manifest.Read(&revisions[index]); err == nil && stored.WatchedUntilUnixMicro > nowUnixMicro {
			stored.WatchedUntilUnixMicro = max(stored.StoredAtUnixMicro, stored.FinishedAtUnixMicro)
			stored.Write(&revisions[index])
		}
	}
}
