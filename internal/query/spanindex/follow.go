package spanindex

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// Only the first replica of a shard that is able to builds and merges files. The others follow it: they copy its files, and decode no
// span. Nothing has to agree on who builds, because any file of the log is valid on any replica.

const (
	// DefaultFollowInterval is how long the files of a follower may lag.
	DefaultFollowInterval = 3 * time.Second
	// successionIntervals pass without a builder before a follower builds. That outlasts the start of a cluster, and most restarts.
	successionIntervals = 3
	// pollCostFactor limits the share of its time that a successor spends waiting for a builder that does not answer.
	pollCostFactor = 10
)

// findSource returns the state of the replica to follow, or nil if this one has to build.
func (x *Index) findSource(ctx context.Context, state *catalog.Catalog) *peerState {
	m := &x.maintenance
	startTime := time.Now()
	if startTime.Before(m.nextPollAt) {
		return m.source
	}
	if m.nextPollAt.IsZero() { // A replica starts as a follower.
		position := findLastPackPosition(state)
		m.source = &peerState{TailStart: position, TailEnd: position}
		m.sourceSeenAt = startTime
	}
	peers := x.options.ListPrecedingPeers()
	if fetched := x.fetchBuilderState(ctx, peers); fetched != nil {
		m.isSettled = m.isSettled && m.source != nil && m.source.Generation == fetched.Generation
		m.source = fetched
		m.sourceSeenAt = startTime
	} else if m.source != nil && (len(peers) == 0 || time.Since(m.sourceSeenAt) >= successionIntervals*x.options.FollowInterval) {
		m.source = nil
		x.restartTail(findLastPackPosition(state))
	}
	m.nextPollAt = time.Now().Add(x.options.FollowInterval + pollCostFactor*min(time.Since(startTime), x.options.FollowInterval))
	return m.source
}

// fetchBuilderState returns that of the first of peers that can build, or nil.
func (x *Index) fetchBuilderState(ctx context.Context, peers []peer.Replica) *peerState {
	for _, replica := range peers {
		if fetched, err := x.fetchPeerState(ctx, replica, x.maintenance.source); err == nil && fetched.CanBuild {
			return fetched
		}
	}
	return nil
}

// followOnce copies the newest file of source that adds anything. It replaces the files that it overlaps, such as the inputs of its merge.
func (x *Index) followOnce(ctx context.Context, state *catalog.Catalog, source *peerState) (hasChanged bool, err error) {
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
	return x.dropOldTokensOnce() // It has some if it has been the builder.
}

func listOverlappingFiles(files []*file, covered coverage) []*file {
	start := sort.Search(len(files), func(index int) bool { return files[index].Coverage.End > covered.Start })
	end := sort.Search(len(files), func(index int) bool { return files[index].Coverage.Start >= covered.End })
	return files[start:end]
}
