package store

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// historyCluster adds a leader, the API of backups and an export destination to a testCluster. A span is a name, which is
// also a search term.
type historyCluster struct {
	*testCluster
	clock    *int64
	exported map[string]bool
}

func startHistoryCluster(t *testing.T, clock *int64) *historyCluster {
	return &historyCluster{startCluster(t, Config{}, useSmallBlobs), clock, map[string]bool{}}
}

func (c *historyCluster) GetBackupListing(ctx context.Context) (client.BackupListing, error) {
	log, err := c.getLeaderShard().ListBackupPacks(ctx)
	shard := client.BackupShard{StartPosition: log.StartPosition}
	for _, pack := range log.Packs {
		shard.Packs = append(shard.Packs, client.BackupPack{
			ID: pack.ID.String(), Position: pack.Position, Length: pack.Length, Size: pack.Size, Version: pack.Version, LossVersion: pack.LossVersion,
		})
	}
	return client.BackupListing{ClusterID: c.replicas[0].directory, Shards: []client.BackupShard{shard}}, err
}

func (c *historyCluster) GetBackupSegment(ctx context.Context, _ int, packID string, start, end int64) ([]byte, int64, error) {
	id, _ := catalog.ParsePackID(packID)
	chunk, err := c.getLeaderShard().ReadBackupChunk(ctx, BackupRange{id, catalog.Extent{Start: start, End: end}})
	if err == nil && chunk.End == 0 {
		err = &client.Error{StatusCode: http.StatusGone}
	}
	return chunk.Segment, chunk.End, err
}

func (c *historyCluster) RestoreSegment(ctx context.Context, data []byte) (client.RestoreResult, error) {
	return c.importSegment(ctx, data, ImportOptions{})
}

func (c *historyCluster) RepairTraces(ctx context.Context, data []byte, clusterID string, position int64) (client.RestoreResult, error) {
	if clusterID != c.replicas[0].directory {
		position = 0
	}
	return c.importSegment(ctx, data, ImportOptions{true, position})
}

func (c *historyCluster) importSegment(ctx context.Context, data []byte, options ImportOptions) (client.RestoreResult, error) {
	pages, err := segment.DecodePages(data)
	if err != nil {
		return client.RestoreResult{}, err
	}
	result, err := c.getLeaderShard().Import(ctx, pages, options)
	return client.RestoreResult{AddedTraces: result.AddedCount, RepairedTraces: result.RepairedCount, DamagedTraceIDs: result.DamagedIDs}, err
}

func (c *historyCluster) createBackup() (directory string) {
	directory = c.t.TempDir()
	_, err := backup.Create(c.t.Context(), c, directory, new(backup.Progress))
	require.NoError(c.t, err)
	return directory
}

func (c *historyCluster) restoreBackup(directory string) backup.RestoreResult {
	result, err := backup.Restore(c.t.Context(), c, directory, new(backup.Progress))
	require.NoError(c.t, err)
	return result
}

func (c *historyCluster) readRevisions(id model.TraceID) []model.Revision {
	traces, err := c.getLeaderShard().Lookup(c.t.Context(), []model.TraceID{id}, true)
	require.NoError(c.t, err)
	return traces[0]
}

// buildRevision continues from the last of previous, as a leader does. gapHost is empty or names a host with a loss.
func (c *historyCluster) buildRevision(id model.TraceID, previous []model.Revision, span, gapHost string, isFinished bool) model.Revision {
	*c.clock += 1000
	header, stored := model.TraceHeader{TraceID: id, AcceptedAtUnixMicro: *c.clock, HostCount: 1}, manifest.Manifest{Hosts: []manifest.Host{{Name: "host"}}}
	if len(previous) > 0 {
		header, stored = previous[len(previous)-1].Header, c.decodeLastManifest(previous)
	}
	if gapHost != "" {
		stored.Gaps = append(stored.Gaps, manifest.Missing{Host: gapHost, Reason: model.ReasonSpansDropped, Confirmed: true})
	}
	if stored.Status = model.StatusComplete; !isFinished {
		stored.Status = model.StatusCollecting
	} else if len(stored.Gaps) > 0 {
		stored.Status = model.StatusIncomplete
	}
	stored.StoredAtUnixMicro = *c.clock
	header.Revision, header.SpanCount, header.Status, header.ConfirmedLoss = header.Revision+1, header.SpanCount+1, stored.Status, stored.HasConfirmedLoss()
	header.Terms = model.AppendTerm(slices.Clone(header.Terms), model.TermService, span)
	return model.Revision{Header: header, Manifest: stored.Append(nil), Data: []model.HostData{{Blocks: []byte(span)}}}
}

// storeSpan writes one segment, and returns the record of its loss.
func (c *historyCluster) storeSpan(id model.TraceID, span, gapHost string, isFinished bool) catalog.Loss {
	c.storeSegments(1, c.buildRevision(id, c.readRevisions(id), span, gapHost, isFinished))
	written, ids := c.builder.GetEncoded(), []model.TraceID{id}
	return catalog.Loss{Pack: written.Pack, Extent: written.GetExtent(), Fingerprints: listFingerprints(ids), TraceIDs: ids}
}

// loseSegment records a loss. It erases the pages too, because a reader uses the valid bytes of a lost segment.
func (c *historyCluster) loseSegment(loss catalog.Loss) {
	shard := c.getLeaderShard()
	require.NoError(c.t, shard.sealEarlierWrites(c.t.Context(), c.term))
	c.commit(catalog.EncodeLoss(loss))
	c.commit(catalog.EncodeErasure(catalog.Erasure{Pack: loss.Pack, Segments: catalog.ExtentSet{loss.Extent}}))
}

func (c *historyCluster) decodeLastManifest(revisions []model.Revision) manifest.Manifest {
	stored, err := manifest.Decode(revisions[len(revisions)-1].Manifest)
	require.NoError(c.t, err)
	return stored
}

func listSpanNames(revisions []model.Revision) (names []string) {
	for _, revision := range revisions {
		for _, data := range revision.Data {
			names = append(names, string(data.Blocks))
		}
	}
	return slices.Sorted(slices.Values(names))
}

// describeHistory returns the status, the spans and the distinct hosts with a gap.
func (c *historyCluster) describeHistory(id model.TraceID) string {
	revisions := c.readRevisions(id)
	if len(revisions) == 0 {
		return "absent"
	}
	return fmt.Sprint(c.decodeLastManifest(revisions).Status, " ", listSpanNames(revisions), c.listGapHosts(revisions))
}

func (c *historyCluster) listGapHosts(revisions []model.Revision) (hosts []string) {
	for _, gap := range c.decodeLastManifest(revisions).Gaps {
		hosts = append(hosts, gap.Host)
	}
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// exportSpans exports to the end of the log, and returns the spans that it sent.
func (c *historyCluster) exportSpans() (sent []string) {
	for shard := c.getLeaderShard(); shard.GetExportPosition() < shard.getCatalog().EndPosition; {
		position, err := shard.visitSegment(c.t.Context(), shard.GetExportPosition(), func(trace FinishedTrace) error {
			sent = append(sent, listSpanNames(trace.Revisions[trace.ExportedCount:])...)
			return nil
		})
		require.NoError(c.t, err)
		require.NoError(c.t, shard.CommitExportPosition(c.t.Context(), position))
	}
	for _, span := range sent {
		c.exported[span] = true
	}
	return sent
}

// traceModel is what one cluster or backup has been given of a trace.
type traceModel struct {
	isSpanHeld map[string]bool // False for a lost span.
	gapHosts   map[string]bool
	// mayHaveLoss says that a segment was lost, or that a backup was taken during a collection.
	mayHaveLoss bool
}

func (m *traceModel) addModel(other *traceModel) {
	for span, isHeld := range other.isSpanHeld {
		m.isSpanHeld[span] = m.isSpanHeld[span] || isHeld
	}
	maps.Copy(m.gapHosts, other.gapHosts)
	m.mayHaveLoss = m.mayHaveLoss || other.mayHaveLoss
}

func newTraceModel() *traceModel {
	return &traceModel{isSpanHeld: map[string]bool{}, gapHosts: map[string]bool{}}
}

func (m *traceModel) listHeldSpans() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.isSpanHeld)), func(span string) bool { return !m.isSpanHeld[span] })
}

func (c *historyCluster) checkHistory(id model.TraceID, expected *traceModel, steps []string) {
	revisions, held := c.readRevisions(id), expected.listHeldSpans()
	if require.ElementsMatch(c.t, held, listSpanNames(revisions), steps); len(held) == 0 {
		return
	}
	gapHosts, status := c.listGapHosts(revisions), c.decodeLastManifest(revisions).Status
	if hasLoss := slices.Contains(gapHosts, "store"); hasLoss {
		require.True(c.t, expected.mayHaveLoss, "storage_lost has no cause after %v", steps)
	} else {
		require.Len(c.t, held, len(expected.isSpanHeld), "a lost span is not reported after %v", steps)
		require.ElementsMatch(c.t, slices.Collect(maps.Keys(expected.gapHosts)), gapHosts, steps)
	}
	require.Equal(c.t, map[bool]model.Status{true: model.StatusComplete, false: model.StatusIncomplete}[len(gapHosts) == 0], status, steps)
	query := model.Query{Status: status}
	c.exportSpans()
	for _, span := range held {
		require.True(c.t, c.exported[span] || expected.mayHaveLoss, "span %s is not exported after %v", span, steps)
		query.Terms = model.AppendTerm(query.Terms, model.TermService, span)
	}
	headers, err := c.getLeaderShard().Search(c.t.Context(), query)
	require.NoError(c.t, err)
	require.Len(c.t, headers, 1, "search results after %v", steps)
}

// runRandomHistory changes one trace in two clusters.
func runRandomHistory(t *testing.T, clusters [2]*historyCluster, seed uint64) {
	type savedBackup struct {
		directory string
		content   *traceModel
	}
	var backups []savedBackup
	var steps []string
	var losses [2]map[string]catalog.Loss // Of the spans that have only one copy.
	id, random, models := model.TraceID{1, byte(seed), byte(seed >> 8)}, rand.New(rand.NewPCG(seed, 0)), [2]*traceModel{newTraceModel(), newTraceModel()}
	for step := range 16 {
		index := random.IntN(2)
		cluster, expected, span := clusters[index], models[index], fmt.Sprintf("span-%d-%d", seed, step)
		storeSpan := func(span, gapHost string, isFinished bool) {
			if losses[index] == nil {
				losses[index] = map[string]catalog.Loss{}
			}
			losses[index][span], expected.isSpanHeld[span] = cluster.storeSpan(id, span, gapHost, isFinished), true
		}
		saveBackup := func(isCollecting bool) {
			content := newTraceModel()
			content.mayHaveLoss = isCollecting
			content.addModel(expected)
			backups = append(backups, savedBackup{cluster.createBackup(), content})
		}
		operation := []string{"span", "span", "gap", "carry", "collect", "backup", "backup", "restore", "restore", "restore", "lose"}[random.IntN(10+int(seed%2))]
		switch {
		case operation == "span":
			storeSpan(span, "", true)
		case operation == "gap":
			storeSpan(span, span, true)
			expected.gapHosts[span] = true
		case operation == "carry":
			cluster.addPendingTrigger([]model.Revision{{Header: model.TraceHeader{TraceID: id}}})
			storeSpan(span, "", true)
			cluster.clearPendingTriggers()
			losses[index] = nil
		case operation == "collect":
			storeSpan(span+"-first", "", false)
			saveBackup(true)
			storeSpan(span, "", true)
		case operation == "backup":
			saveBackup(false)
		case operation == "restore" && len(backups) > 0:
			rank := random.IntN(len(backups))
			operation += fmt.Sprint(rank)
			if result := cluster.restoreBackup(backups[rank].directory); result.AddedTraces+result.RepairedTraces > 0 {
				losses[index] = nil
			}
			expected.addModel(backups[rank].content)
			repeated := cluster.restoreBackup(backups[rank].directory)
			require.Zero(t, repeated.AddedTraces+repeated.RepairedTraces, "traces that a repeated %d:%s changed after %v", index, operation, steps)
		case operation == "lose" && len(losses[index]) > 0:
			lost := slices.Sorted(maps.Keys(losses[index]))[random.IntN(len(losses[index]))]
			cluster.loseSegment(losses[index][lost])
			delete(losses[index], lost)
			operation, expected.isSpanHeld[lost], expected.mayHaveLoss = "lose-"+lost, false, true
		default:
			operation = "none"
		}
		steps = append(steps, fmt.Sprintf("%d:%s", index, operation))
		cluster.checkHistory(id, expected, steps)
	}
}

func (c *testCluster) clearPendingTriggers() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.pendingTriggers)
}

func (c *historyCluster) expireAllPacks() {
	require.NoError(c.t, c.getLeaderShard().sealEarlierWrites(c.t.Context(), c.term))
	c.commit(catalog.EncodeExpire(c.getLeaderShard().getCatalog().EndPosition))
}

func TestRandomHistoriesKeepEverySpanLossAndTerm(t *testing.T) {
	t.Parallel()
	const groupCount, seedsPerGroup = 4, 20
	for group := range uint64(groupCount) {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			clock := new(int64)
			clusters := [2]*historyCluster{startHistoryCluster(t, clock), startHistoryCluster(t, clock)}
			for seed := range uint64(seedsPerGroup) {
				runRandomHistory(t, clusters, group*seedsPerGroup+seed)
				clusters[0].expireAllPacks()
				clusters[1].expireAllPacks()
			}
		})
	}
}
