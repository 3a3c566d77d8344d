package erasure

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

// Backlog is the amount of data that a node has yet to get.
type Backlog struct{ FileCount, Bytes int64 }

func (b *Backlog) add(other Backlog) {
	b.FileCount += other.FileCount
	b.Bytes += other.Bytes
}

// auditSummary sums the findings of a leader. It is immutable.
type auditSummary struct {
	degradedBytes, unreadableBytes int64
	backlogs                       map[string]Backlog // By node name.
}

func (s *Shard) getAuditSummary() auditSummary {
	if summary := s.auditSummary.Load(); summary != nil {
		return *summary
	}
	return auditSummary{}
}

// CountDegradedBytes returns the size of the fragments that the leader's audits did not find intact, or that a blob still needs.
func (s *Shard) CountDegradedBytes() int64 { return s.getAuditSummary().degradedBytes }

// CountUnreadableBytes returns the data bytes of the blobs that the leader's audits could not reconstruct from intact fragments.
func (s *Shard) CountUnreadableBytes() int64 { return s.getAuditSummary().unreadableBytes }

// confirmsFragments reports whether this replica, as the leader, has found that no fragment of that incarnation is missing.
func (s *Shard) confirmsFragments(name string, incarnation uint64) bool {
	verified, _ := s.verifiedIncarnations.Load(name)
	return verified == incarnation || s.GetLeadingTerm() != 0 && s.GetCatalog().CountBlobs() == 0
}

// Audit compares the files of all nodes with the catalog, if this node leads and an audit is due. It deletes what the
// catalog rules out, and rebuilds fragments that are damaged or in the wrong place.
func (s *Shard) Audit(ctx context.Context) error {
	term := s.GetLeadingTerm()
	if term == 0 {
		s.auditSummary.Store(nil)
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	schedule, startTime := &s.auditSchedule, time.Now()
	if startTime.Before(schedule.earliest) {
		return nil
	}
	inputs := s.cluster.getAuditInputs(term, s.RepairDelay)
	state := s.GetCatalog()
	selected, isDue := schedule.planAudit(startTime, inputs, state, s.verifier.takeReportedBlobs(), min(maxSweepInterval, s.RepairDelay))
	if !isDue {
		return nil
	}
	taken := s.takeInventory(ctx, state, selected)
	schedule.inputs = inputs
	schedule.state = state
	schedule.earliest = startTime.Add(min(auditPauseFactor*time.Since(startTime), maxAuditPause))
	removalErr := s.removeUncommitted(ctx, taken)
	// A node that has changed since inputs may lack files outside the scope.
	if removalErr != nil || !taken.hasAllAnswers() || taken.version != inputs.clusterVersion {
		schedule.isIncomplete = true
	}
	findings, repairs := s.examineBlobs(taken)
	schedule.replaceFindings(&taken.scope, findings)
	s.publishFindings(taken)
	repairedCount, repairErr := s.runRepairs(ctx, taken, repairs)
	s.verifier.removeResults(func(id catalog.BlobID) bool {
		_, found := state.FindBlob(id)
		return !found && state.IsBlobClosed(id)
	})
	if repairedCount > 0 {
		schedule.nextRetryAt = time.Now()
		schedule.earliest = time.Now()
	} else if !startTime.Before(schedule.nextRetryAt) {
		schedule.nextRetryAt = time.Now().Add(auditRetryDelay)
	}
	return errors.Join(removalErr, repairErr)
}

// publishFindings also confirms each node whose files were all examined in its current incarnation, and that lacks none.
func (s *Shard) publishFindings(taken *inventory) {
	summary := &auditSummary{backlogs: make(map[string]Backlog)}
	for _, found := range s.auditSchedule.findings {
		summary.degradedBytes += found.degradedBytes
		summary.unreadableBytes += found.unreadableBytes
		for _, name := range found.damagedNodes {
			backlog := summary.backlogs[name]
			backlog.add(Backlog{1, found.fragmentBytes})
			summary.backlogs[name] = backlog
		}
	}
	s.auditSummary.Store(summary)
	for name, node := range taken.nodes {
		isExamined := taken.hasAnswered(name) && (taken.isFull() || !s.auditSchedule.isIncomplete)
		if isExamined && summary.backlogs[name].FileCount == 0 {
			s.verifiedIncarnations.Store(name, node.status.Incarnation)
		}
	}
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
	maps.DeleteFunc(s.trimmed, func(key fragment.Key, _ bool) bool { return taken.contains(key.Blob) })
	maps.Copy(s.trimmed, trimmed)
	return failures
}

// examineBlobs returns a finding for each blob of the scope that is not in order, and the repairs that can start now.
func (s *Shard) examineBlobs(taken *inventory) (findings map[catalog.BlobID]finding, repairs []repair) {
	findings = make(map[catalog.BlobID]finding)
	for _, blob := range taken.listBlobs() {
		found := finding{unreadableBytes: s.measureUnreadableBytes(taken, blob), fragmentBytes: blob.Extents.CountBytes()}
		for index, stored := range blob.Fragments {
			if taken.isIntact(&blob, index) {
				continue
			}
			found.degradedBytes += found.fragmentBytes
			if taken.hasAnswered(stored.Node) {
				found.damagedNodes = append(found.damagedNodes, stored.Node)
			}
		}
		kept, needsRepair := s.selectKeptFragments(taken, &blob)
		lacksParity := needsRepair && !slices.Contains(kept, "")
		isUnverified := s.verifier.awaitsFirstPass(&blob)
		if lacksParity || isUnverified {
			found.degradedBytes += found.fragmentBytes
		}
		hasObsoleteSuccessors := !needsRepair && found.degradedBytes == 0 && len(taken.successors[blob.ID]) > 0
		if needsRepair && !taken.state.IsBlobClosed(blob.ID) {
			s.StartNewBlob()
		} else if needsRepair || hasObsoleteSuccessors {
			repairs = append(repairs, repair{blob, kept, needsRepair})
		}
		found.hasWork = needsRepair || hasObsoleteSuccessors || isUnverified
		if found.hasWork || found.degradedBytes > 0 || found.unreadableBytes > 0 {
			findings[blob.ID] = found
		}
	}
	return findings, repairs
}

// measureUnreadableBytes counts a whole blob if it has too few intact fragments, although some of its traces may be readable.
func (s *Shard) measureUnreadableBytes(taken *inventory, blob catalog.Blob) int64 {
	sources := taken.selectSources(blob)
	if taken.countIntactFragments(&sources) < blob.DataCount {
		return blob.Extents.CountBytes() * int64(blob.DataCount)
	}
	result, _ := s.verifier.findResult(&sources)
	return result.corruptBytes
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
