package spanindex

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

// Only the first replica of a shard that is able to builds and merges files. The others follow it: they copy its files, which takes a
// twentieth of the time. Nothing has to agree on who builds, because any file of the log is valid on any replica.

// DefaultFollowInterval is how long the files of a follower may lag, and how long a failed builder stays without a successor.
const DefaultFollowInterval = 3 * time.Second

// pollCostFactor limits the share of its time that a successor spends waiting for a builder that does not answer.
const pollCostFactor = 10

// findSource returns the state of the replica to follow, or nil if this one has to build.
func (x *Index) findSource(ctx context.Context, state *catalog.Catalog) *peerState {
	m := &x.maintenance
	if time.Now().Before(m.nextPollAt) {
		return m.source
	}
	previous, startTime := m.source, time.Now()
	m.source = nil
	for _, replica := range x.options.ListPrecedingPeers() {
		if fetched, err := x.fetchPeerState(ctx, replica, previous); err == nil && fetched.CanBuild {
			m.source = fetched
			break
		}
	}
	m.nextPollAt = time.Now().Add(x.options.FollowInterval + pollCostFactor*time.Since(startTime))
	if previous != nil && m.source == nil {
		x.restartTail(findLastPackPosition(state))
	}
	if m.source != nil && (previous == nil || m.source.Generation != previous.Generation) {
		m.isSettled = false
	}
	return m.source
}

// followOnce copies the newest file of source that adds anything. It replaces the files that it overlaps, such as the inputs of its merge.
func (x *Index) followOnce(ctx context.Context, state *catalog.Catalog, source *peerState) (hasCopied bool, err error) {
	m := &x.maintenance
	if m.isSettled {
		return false, nil
	}
	m.backfill = nil
	files := *x.files.Load()
	x.restartTail(state.EndPosition)
	x.holeBytes.Store(catalog.ExtentSet(listHoles(files, state, min(source.TailStart, state.EndPosition))).CountBytes())
	m.isSettled = true
	for _, remote := range slices.Backward(source.Files) {
		overlapping := listOverlappingFiles(files, remote.Coverage)
		isContained := len(overlapping) == 1 && overlapping[0].Coverage.Start <= remote.Coverage.Start && overlapping[0].Coverage.End >= remote.Coverage.End
		if isContained || remote.Coverage.Start < state.StartPosition {
			continue
		}
		if !remote.Coverage.describes(state) || !remote.Coverage.hasErasuresOf(state) { // One of the two logs is behind.
			m.isSettled = false
			continue
		}
		copied, err := x.copyFile(ctx, remote, remote.CoreBytes)
		if err != nil { // A merge may have replaced it.
			x.options.Logger.Info("a span index file could not be copied", "replica", remote.replica.Name, "error", err)
			source.forgetFiles()
			return false, ctx.Err()
		}
		return true, x.replaceFiles(overlapping, copied, nil)
	}
	return false, nil
}

func listOverlappingFiles(files []*file, covered coverage) []*file {
	start := sort.Search(len(files), func(index int) bool { return files[index].Coverage.End > covered.Start })
	end := sort.Search(len(files), func(index int) bool { return files[index].Coverage.Start >= covered.End })
	return files[start:end]
}
