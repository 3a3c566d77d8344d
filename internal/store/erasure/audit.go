package erasure

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

const (
	inventoryTimeout = 10 * time.Second
	// An audit runs after maxAuditInterval if nothing changes, and after auditRetryDelay while work remains.
	maxAuditInterval = time.Minute
	auditRetryDelay  = time.Second
	// auditPauseFactor bounds the share of time that nodes spend listing their files.
	auditPauseFactor   = 20
	maxAuditPause      = 5 * time.Second
	maxRepairRoundTime = 10 * time.Second
)

// auditInputs holds the values whose change makes an audit due.
type auditInputs struct {
	term, clusterVersion        uint64
	startPosition, rewriteCount int64
	closedBlobLimit             catalog.BlobID
}

type auditSchedule struct {
	inputs           auditInputs
	earliest, latest time.Time
}

// inventory holds the files of one shard on every node that answered, and a catalog from before the answers.
type inventory struct {
	clusterView
	logID      uint64
	state      *catalog.Catalog
	files      map[string]map[fragment.Key]fragment.File // By node name.
	successors map[catalog.BlobID][]successor
}

func (s *Shard) takeInventory(ctx context.Context) *inventory {
	taken := &inventory{s.cluster.getView(), s.LogID, s.GetCatalog(), make(map[string]map[fragment.Key]fragment.File), nil}
	nodes := slices.DeleteFunc(slices.Collect(maps.Values(taken.nodes)), func(node nodeState) bool { return !node.isUp })
	listFiles := func(ctx context.Context, node nodeState) ([]fragment.File, error) {
		return node.holder.ListFiles(ctx, s.LogID)
	}
	for index, result := range peerrpc.CallEach(ctx, inventoryTimeout, nodes, listFiles) {
		if result.Err == nil {
			files := make(map[fragment.Key]fragment.File, len(result.Response))
			for _, file := range result.Response {
				files[file.Key] = file
			}
			taken.files[nodes[index].holder.Name] = files
		}
	}
	taken.successors = taken.listSuccessors()
	return taken
}

func (i *inventory) hasAnswered(name string) bool { return i.files[name] != nil }

func (i *inventory) findFile(blob *catalog.Blob, index int) (fragment.File, bool) {
	file, found := i.files[blob.Fragments[index].Node][fragment.NewKey(i.logID, blob, index)]
	return file, found
}

func (i *inventory) isIntact(blob *catalog.Blob, index int) bool {
	file, found := i.findFile(blob, index)
	return found && !file.IsDamaged && file.Size >= blob.Extents.GetEnd()
}

// confirmsFragments reports whether this replica, as the leader, has found that no fragment of that incarnation is missing.
func (s *Shard) confirmsFragments(name string, incarnation uint64) bool {
	verified, _ := s.verifiedIncarnations.Load(name)
	isLeading, state := s.GetLeadingTerm() != 0, s.GetCatalog()
	return verified == incarnation || isLeading && len(state.ClosedBlobs)+len(state.OpenBlobs) == 0
}

// CountDegradedBytes returns the size of the fragments that the leader's last audit did not find intact, or that a blob still needs.
func (s *Shard) CountDegradedBytes() int64 { return s.degradedBytes.Load() }

// CountUnreadableBytes returns the data bytes of the blobs that the leader's last audit could not reconstruct from intact fragments.
func (s *Shard) CountUnreadableBytes() int64 { return s.unreadableBytes.Load() }

// measureUnreadableBytes counts a whole blob if it has too few intact fragments, although some of its traces may be readable.
func (s *Shard) measureUnreadableBytes(taken *inventory, blob catalog.Blob) int64 {
	sources := taken.selectSources(blob)
	if taken.countIntactFragments(&sources) < blob.DataCount {
		return blob.Extents.CountBytes() * int64(blob.DataCount)
	}
	result, _ := s.verifier.findResult(&sources)
	return result.corruptBytes
}

func (i *inventory) countIntactFragments(blob *catalog.Blob) (count int) {
	for index := range blob.Fragments {
		if i.isIntact(blob, index) {
			count++
		}
	}
	return count
}

// Audit compares the files of all nodes with the catalog, if this node leads and an audit is due. It deletes what the
// catalog rules out, and rebuilds fragments that are damaged or in the wrong place.
func (s *Shard) Audit(ctx context.Context) error {
	term, state := s.GetLeadingTerm(), s.GetCatalog()
	if term == 0 {
		s.degradedBytes.Store(0)
		s.unreadableBytes.Store(0)
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	inputs := auditInputs{term, s.cluster.getVersion(), state.StartPosition, state.RewriteCount, state.ClosedBlobLimit}
	schedule, startTime := &s.auditSchedule, time.Now()
	if startTime.Before(schedule.earliest) || inputs == schedule.inputs && startTime.Before(schedule.latest) {
		return nil
	}
	taken := s.takeInventory(ctx)
	isVerified := !slices.ContainsFunc(taken.state.ClosedBlobs, func(blob catalog.Blob) bool { return s.verifier.awaitsFirstPass(&blob) })
	*schedule = auditSchedule{inputs, startTime.Add(min(auditPauseFactor*time.Since(startTime), maxAuditPause)), startTime.Add(min(maxAuditInterval, s.RepairDelay))}
	err := s.removeUncommitted(ctx, taken)
	damagedNodes, repairErr := s.repairBlobs(ctx, taken)
	s.verifier.removeExpiredResults(taken.state)
	isFinished := err == nil && repairErr == nil && isVerified
	for name, node := range taken.nodes {
		if taken.hasAnswered(name) && !damagedNodes[name] {
			s.verifiedIncarnations.Store(name, node.status.Incarnation)
		} else if node.isUp {
			isFinished = false
		}
	}
	if !isFinished {
		schedule.latest = time.Now().Add(auditRetryDelay)
	}
	return errors.Join(err, repairErr)
}

// removeUncommitted deletes the files that no catalog refers to, and trims those of closed blobs.
func (s *Shard) removeUncommitted(ctx context.Context, taken *inventory) (failures error) {
	trimmed := make(map[fragment.Key]bool)
	for name, files := range taken.files {
		var garbage []fragment.Key
		holder := taken.nodes[name].holder
		for key, file := range files {
			blob, _ := taken.state.FindBlob(key.Blob)
			switch {
			case taken.state.IsFragmentGarbage(key.Blob, key.Index, key.Version):
				garbage = append(garbage, key)
			case !taken.state.IsBlobClosed(key.Blob) || key.Version.Generation > blob.Generation || file.Size <= blob.Extents.CountBytes():
			case s.trimmed[key] && file.Size <= blob.Extents.GetEnd():
				trimmed[key] = true
			default:
				err := holder.TrimFile(ctx, fragment.Committed{Key: key, Extents: blob.Extents})
				trimmed[key], failures = err == nil, errors.Join(failures, err)
			}
		}
		const maxKeysPerRequest = 4096
		for keys := range slices.Chunk(garbage, maxKeysPerRequest) {
			failures = errors.Join(failures, holder.DeleteFiles(ctx, keys))
		}
	}
	s.trimmed = trimmed
	return failures
}

// repairBlobs rebuilds blobs for at most maxRepairRoundTime, and returns the nodes that answered and lacked a fragment.
func (s *Shard) repairBlobs(ctx context.Context, taken *inventory) (damagedNodes map[string]bool, firstFailure error) {
	var repairs []func() error
	var degradedBytes, unreadableBytes int64
	damagedNodes = make(map[string]bool)
	for _, blob := range taken.state.ListBlobs() {
		previousDegradedBytes := degradedBytes
		unreadableBytes += s.measureUnreadableBytes(taken, blob)
		for index, stored := range blob.Fragments {
			if !taken.isIntact(&blob, index) {
				damagedNodes[stored.Node], degradedBytes = taken.hasAnswered(stored.Node), degradedBytes+blob.Extents.CountBytes()
			}
		}
		kept, needsRepair := s.selectKeptFragments(taken, &blob)
		if needsRepair && !slices.Contains(kept, "") || s.verifier.awaitsFirstPass(&blob) { // The blob lacks parity, or may have wrong bytes.
			degradedBytes += blob.Extents.CountBytes()
		}
		if needsRepair && taken.state.IsBlobClosed(blob.ID) {
			repairs = append(repairs, func() error { return s.repairBlob(ctx, taken, blob, kept) })
		} else if needsRepair {
			s.StartNewBlob()
		} else if isIntact := degradedBytes == previousDegradedBytes; isIntact && len(taken.successors[blob.ID]) > 0 {
			repairs = append(repairs, func() error { return s.advanceGeneration(ctx, blob) })
		}
	}
	s.degradedBytes.Store(degradedBytes)
	s.unreadableBytes.Store(unreadableBytes)
	// A random order keeps blobs that cannot be repaired from using up every round.
	startTime := time.Now()
	for _, index := range rand.Perm(len(repairs)) {
		if time.Since(startTime) > maxRepairRoundTime || ctx.Err() != nil || s.GetLeadingTerm() == 0 {
			break
		}
		firstFailure = cmp.Or(firstFailure, repairs[index]())
	}
	return damagedNodes, firstFailure
}

// selectKeptFragments returns the node of each fragment that can stay as it is, and "" for the others.
func (s *Shard) selectKeptFragments(taken *inventory, blob *catalog.Blob) (kept []string, needsRepair bool) {
	kept = make([]string, len(blob.Fragments))
	countByDomain := make(map[string]int)
	for index, stored := range blob.Fragments {
		name := stored.Node
		isAwaited := !taken.hasAnswered(name) && time.Since(taken.nodes[name].lastSeenAt) < s.RepairDelay
		if domain := taken.domains[name]; taken.isMember(name) && (isAwaited || taken.isIntact(blob, index)) && countByDomain[domain] < len(kept)-blob.DataCount && !blob.IsLossAccepted {
			kept[index] = name
			countByDomain[domain]++
		}
	}
	result, _ := s.verifier.findResult(blob)
	return kept, slices.Contains(kept, "") || result.hasDamage() || !taken.isSafe(kept, blob.DataCount)
}

// repairBlob waits for absent nodes rather than add parity, which would take more space until the blob expires.
func (s *Shard) repairBlob(ctx context.Context, taken *inventory, blob catalog.Blob, kept []string) error {
	placement := taken.placement
	_, writable := s.cluster.listWritable()
	nodes := placement.completeLayout(kept, blob.DataCount, writable)
	if nodes == nil || len(nodes) > len(placement.completeLayout(kept, blob.DataCount, placement.ring)) {
		return fmt.Errorf("repair blob %s: only %d of %d coordinators can take fragments", blob.ID, len(writable), len(placement.ring))
	}
	return s.rebuildBlob(ctx, blob, taken.selectSources(blob), nodes, kept, nil)
}

// Scrub makes the holders verify the blobs in which a read failed and, on the leader, one further blob if it is due.
// The leader also verifies the payloads of rebuilt blobs. Calls must not overlap.
func (s *Shard) Scrub(ctx context.Context) (failures error) {
	failures = s.verifyRebuiltBlobs(ctx)
	state := s.GetCatalog()
	if index, isDue := s.scrubSchedule.SelectFile(time.Now(), len(state.ClosedBlobs)+len(state.OpenBlobs)); isDue && s.GetLeadingTerm() != 0 {
		s.suspects.Store(state.ListBlobs()[index].ID, true)
	}
	for id := range s.suspects.Range {
		s.suspects.Delete(id)
		blob, _ := state.FindBlob(id.(catalog.BlobID))
		for index, stored := range blob.Fragments {
			if node := s.cluster.getNode(stored.Node); node.isUp {
				err := node.holder.VerifyFile(ctx, fragment.Committed{Key: fragment.NewKey(s.LogID, &blob, index), Extents: blob.Extents})
				failures = errors.Join(failures, err)
			}
		}
		failures = errors.Join(failures, s.verifyBlob(ctx, blob.ID))
	}
	return failures
}
