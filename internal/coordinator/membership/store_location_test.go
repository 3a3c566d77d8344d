package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeWithAnotherStoreIsRefused(t *testing.T) {
	f := startFleet(t, 4, 3, 0)
	setStoreLocation := func(location string, nodes ...*testNode) {
		f.stopNodes(nodes...)
		for _, node := range nodes {
			node.config.StoreLocation = location
		}
		f.startNodes(nodes...)
	}
	ctx, admin, added := t.Context(), f.nodes[0], f.nodes[3]
	setStoreLocation("--store=replicated", f.nodes[:2]...)
	setStoreLocation("--store=s3", f.nodes[2:]...)
	require.ErrorContains(t, admin.Initialize(ctx, 1, 0), "node-2 has --store=s3, expected --store=replicated")
	setStoreLocation("--store=replicated", f.nodes[2])
	f.initializeCluster(1)
	requireError(t, ErrInvalidRequest, admin.AddNode(ctx, added.config.AdvertiseAddress))
	requireError(t, ErrInvalidRequest, admin.ReplaceNode(ctx, "node-1", added.config.AdvertiseAddress))
	setStoreLocation("--store=replicated", added)
	require.NoError(t, admin.AddNode(ctx, added.config.AdvertiseAddress))
}
