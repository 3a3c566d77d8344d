package coordinator

import (
	"bufio"
	"bytes"
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestSearchMergesSkewedShards(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var all []model.TraceHeader
		byShard, usedShardCount, limit := make([][]model.TraceHeader, 6), 1+random.IntN(6), 1+random.IntN(100)
		for index := range 1 + random.IntN(200) {
			header, shard := model.TraceHeader{AcceptedAtUnixMicro: int64(-index)}, random.IntN(usedShardCount)
			all, byShard[shard] = append(all, header), append(byShard[shard], header)
		}
		actual, err := searchShards(t.Context(), model.Query{Limit: limit}, []int{0, 1, 2, 3, 4, 5},
			func(_ context.Context, shard int, query model.Query) ([]model.TraceHeader, error) {
				return byShard[shard][:min(query.Limit, len(byShard[shard]))], nil
			})
		require.NoError(t, err)
		require.Equal(t, all[:min(limit, len(all))], actual)
	}
}

func TestLookupResponseSendsSharedBytesOnce(t *testing.T) {
	shared := make([]byte, 10_000)
	buildResponse := func() *lookupResponse {
		return &lookupResponse{Traces: []model.StoredTrace{{}, {Revisions: []model.Revision{
			{Shared: shared, Manifest: []byte("m"), Data: []model.HostData{{HostIndex: 3, Blocks: []byte("first")}}},
			{Shared: shared, Data: []model.HostData{{Blocks: []byte("second")}}},
		}}}}
	}
	var encoded bytes.Buffer
	require.NoError(t, buildResponse().EncodeStream(&encoded))
	require.Less(t, encoded.Len(), 2*len(shared))
	actual := new(lookupResponse)
	require.Error(t, actual.DecodeStream(bufio.NewReader(bytes.NewReader(encoded.Bytes()[:encoded.Len()-1]))))
	require.NoError(t, actual.DecodeStream(bufio.NewReader(&encoded)))
	require.Equal(t, buildResponse(), actual)
}

func TestTriggerTotalsSurviveAStopAndARestart(t *testing.T) {
	var viewer triggerHistory
	buildReports := func(startSeconds int64, acceptedCount uint64) map[string]triggerReport {
		var peer triggerHistory
		peer.addSample(time.Unix(startSeconds, 0), nil, model.OutcomeCounts{})
		return map[string]triggerReport{"peer": peer.buildReport(time.Unix(startSeconds+10, 0), []model.TriggerCounts{{Name: "slow", Accepted: acceptedCount}}, model.OutcomeCounts{})}
	}
	require.Equal(t, []model.TriggerCounts{{Name: "slow", Accepted: 50, AcceptedPerSecond: 5}}, viewer.mergeReports(buildReports(1, 50)))
	require.Equal(t, []model.TriggerCounts{{Name: "slow", Accepted: 50}}, viewer.mergeReports(nil))
	require.Equal(t, []model.TriggerCounts{{Name: "slow", Accepted: 60, AcceptedPerSecond: 1}}, viewer.mergeReports(buildReports(99, 10)))
	require.Equal(t, []model.TriggerCounts{{Name: "slow", Accepted: 70, AcceptedPerSecond: 2}}, viewer.mergeReports(buildReports(99, 20)))
}
