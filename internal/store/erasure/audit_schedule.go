package erasure

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// A full audit lists every fragment of the shard, so it runs only after an event that can concern all of them: an election, or a
// change in a node. Every other audit covers the blobs that have changed in the catalog, a batch of those with unfinished work,
// and once per sweep interval the next batch in turn, which finds the files that vanish with no event.
const (
	maxSweepInterval = time.Minute
	auditRetryDelay  = time.Second
	// auditBatchSize makes a sweep of a week's 7,100 blobs take 14 minutes.
	auditBatchSize = 512
	// maxRangeCount keeps the request for an inventory small.
	maxRangeCount = 8 * auditBatchSize
	// auditPauseFactor bounds the share of time that nodes spend listing their files.
	auditPauseFactor = 20
	maxAuditPause    = 5 * time.Second
)

// auditInputs holds the values whose change makes a full audit due.
type auditInputs struct {
	term, clusterVersion uint64
	overdueNodeCount     int // Of the members that have been silent for Options.RepairDelay.
}

// finding is what the latest audit of a blob has left to report or to do.
type finding struct {
	degradedBytes, unreadableBytes int64
	// damagedNodes has an element for each fragment that is not intact on a node that answered. fragmentBytes is its size.
	damagedNodes  []string
	fragmentBytes int64
	// hasWork is false for a blob that only waits for a node that is down.
	hasWork bool
}

// auditSchedule is the leader's memory between audits.
type auditSchedule struct {
	inputs auditInputs
	state  *catalog.Catalog // Of the last audit.
	// isIncomplete says that the last audit lacked an answer or left garbage, so that findings cannot be trusted.
	isIncomplete bool
	findings     map[catalog.BlobID]finding // Omits the blobs that are in order.
	workCount    int                        // Of the findings with hasWork.
	sweepStart   catalog.BlobID

	earliest, nextRetryAt, nextSweepAt time.Time
}

// planAudit returns the scope of the audit that is due, if any. reported lists blobs about which the verifier has news.
func (a *auditSchedule) planAudit(
	now time.Time, inputs auditInputs, state *catalog.Catalog, reported []catalog.BlobID, sweepInterval time.Duration,
) (selected scope, isDue bool) {
	isRetryDue := (a.isIncomplete || a.workCount > 0) && !now.Before(a.nextRetryAt)
	isSweepDue := !now.Before(a.nextSweepAt)
	if isSweepDue {
		a.nextSweepAt = now.Add(sweepInterval)
	}
	isOneBatch := state.CountBlobs() <= auditBatchSize
	if inputs != a.inputs || isRetryDue && a.isIncomplete || isOneBatch && (isRetryDue || isSweepDue) {
		a.isIncomplete = false
		return newFullScope(), true
	}
	hasChanged := state.StartPosition != a.state.StartPosition || state.RewriteCount != a.state.RewriteCount || state.ClosedBlobLimit != a.state.ClosedBlobLimit
	if !hasChanged && !isRetryDue && !isSweepDue && len(reported) == 0 {
		return scope{}, false
	}
	selected.addRange(a.state.ClosedBlobLimit, maxBlobID)
	for _, id := range slices.Concat(state.ListClosedBlobsChangedSince(a.state), reported) {
		selected.addBlob(id)
	}
	if isRetryDue {
		a.addWorkBatch(&selected)
	}
	if isSweepDue {
		a.addSweepBatch(&selected, state)
	}
	if selected.mergeRanges(); len(selected.ranges) > maxRangeCount {
		return newFullScope(), true
	}
	return selected, true
}

// addWorkBatch relies on the random order of a map, which keeps blobs that cannot be repaired from filling every batch.
func (a *auditSchedule) addWorkBatch(selected *scope) {
	remainingCount := min(a.workCount, auditBatchSize)
	for id, found := range a.findings {
		if remainingCount == 0 {
			return
		}
		if found.hasWork {
			selected.addBlob(id)
			remainingCount--
		}
	}
}

func (a *auditSchedule) addSweepBatch(selected *scope, state *catalog.Catalog) {
	start := a.sweepStart
	selected.readsDirectories = start == catalog.BlobID{}
	if endIndex := state.CountBlobsBefore(start) + auditBatchSize; endIndex < state.CountBlobs() {
		a.sweepStart = state.GetBlob(endIndex).ID
		selected.addRange(start, a.sweepStart)
	} else {
		a.sweepStart = catalog.BlobID{}
		selected.addRange(start, maxBlobID)
	}
}

// replaceFindings replaces those in a scope.
func (a *auditSchedule) replaceFindings(selected *scope, findings map[catalog.BlobID]finding) {
	maps.DeleteFunc(a.findings, func(id catalog.BlobID, _ finding) bool { return selected.contains(id) })
	if len(a.findings) == 0 {
		a.findings = findings
	} else {
		maps.Copy(a.findings, findings)
	}
	a.workCount = 0
	for _, found := range a.findings {
		if found.hasWork {
			a.workCount++
		}
	}
}
