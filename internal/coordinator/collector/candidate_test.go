package collector_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

// The leader of one of two shards assumes that its peer admits as many triggers as itself.
func TestBurstAboveTheShareOfOneNodeWaitsForTheReportsOfItsPeers(t *testing.T) {
	t.Parallel()
	const shardCount, burstCount = 2, 20 // The bucket holds 30.
	cluster := inprocess.StartCluster(t, 3)
	cluster.SetSetting("trigger_limits", `{"capped": 6, "muted": 0}`)
	var ids []model.TraceID
	for number := 1; len(ids) < burstCount; number++ {
		if id := otlptest.NewTraceID(number); id.Shard(shardCount) == 0 {
			ids = append(ids, id)
		}
	}
	testutil.WaitUntil(t, "the leader has the limits", func() bool {
		return cluster.Nodes[0].SubmitTrigger(t.Context(), model.TriggerRequest{TraceID: ids[0], Name: "muted"}) == model.OutcomeMuted
	})
	var requests sync.WaitGroup
	for _, id := range ids {
		requests.Go(func() {
			assert.NotEqual(t, model.OutcomeLimited, cluster.Nodes[0].SubmitTrigger(t.Context(), model.TriggerRequest{TraceID: id, Name: "capped"}))
		})
	}
	requests.Wait()
}
