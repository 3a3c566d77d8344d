package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestBacklogEndsWhenItsLastGrantedTraceIsStored(t *testing.T) {
	ends := backlogEnds{}
	checkShard := func(shard model.ShardStatus) error { return ends.checkShards([]model.ShardStatus{shard}) }
	require.ErrorContains(t, checkShard(model.ShardStatus{}), "no leader")
	require.ErrorContains(t, checkShard(model.ShardStatus{Leader: "a", DeferredCount: 5, BacklogStart: 10, BacklogEnd: 20}), "5 deferred traces")
	require.ErrorContains(t, checkShard(model.ShardStatus{Leader: "a", GrantedCount: 1, BacklogStart: 20, BacklogEnd: 20}), "1 deferred traces")
	require.NoError(t, checkShard(model.ShardStatus{Leader: "b", DeferredCount: 9, BacklogStart: 21, BacklogEnd: 30}), "these were deferred later")
}
