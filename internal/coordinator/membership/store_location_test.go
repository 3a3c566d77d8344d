package membership

import (
	"errors"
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

func TestMemberWithAnEmptyDiskAndAnotherStoreTakesNoState(t *testing.T) {
	const usedLocation, otherLocation = "--s3-prefix=used", "--s3-prefix=other"
	f := startFleet(t, 3, 3, 0)
	f.stopNodes(f.nodes...)
	for _, node := range f.nodes {
		node.config.StoreLocation = usedLocation
	}
	f.startNodes(f.nodes...)
	f.initializeCluster(1)
	admin, intact, emptied := f.nodes[0], f.nodes[1], f.nodes[2]
	f.stopNodes(intact)
	f.eraseDisks(emptied)
	intact.config.StoreLocation, emptied.config.StoreLocation = otherLocation, otherLocation
	intact.config.GetUsedStoreLocation = func() string { return usedLocation }
	f.startNodes(intact, emptied)

	f.waitUntil("the emptied node has polled a member", func() bool { return !errors.Is(emptied.CheckReady(), errNotInitialized) })
	require.ErrorContains(t, emptied.CheckReady(), "uses "+usedLocation)
	emptied.refreshState(t.Context(), []string{intact.config.AdvertiseAddress})
	require.Nil(t, emptied.GetTopology(), "after a poll of a member with the same wrong flags")
	update := installRequest{*admin.cache.getState(), admin.getUsedStoreLocation()}
	_, err := callNode[struct{}](t.Context(), testTimeout, admin.Cluster, emptied.config.AdvertiseAddress, installPath, update)
	require.ErrorContains(t, err, "uses "+usedLocation)
	require.Nil(t, emptied.GetTopology(), "after an update")

	f.stopNodes(emptied)
	emptied.config.StoreLocation = usedLocation
	f.startNodes(emptied)
	f.waitUntil("the node with corrected flags is ready", func() bool { return emptied.CheckReady() == nil })
}

func TestStoreLocationIsConfirmedOnlyByAllMembers(t *testing.T) {
	f := startFleet(t, 3, 3, 0)
	f.initializeCluster(1)
	restartWithLocation := func(location string, indexes ...int) {
		for _, index := range indexes {
			f.stopNodes(f.nodes[index])
			f.nodes[index].config.StoreLocation = location
			f.startNodes(f.nodes[index])
		}
	}
	restartWithLocation("--s3-prefix=used", 0, 1)
	require.False(t, f.nodes[0].ConfirmStoreLocation(t.Context()), "a member of an earlier release")
	restartWithLocation("--s3-prefix=other", 2)
	require.False(t, f.nodes[2].ConfirmStoreLocation(t.Context()), "other flags")
	restartWithLocation("--s3-prefix=used", 2)
	f.waitUntil("the location is confirmed", func() bool { return f.nodes[0].ConfirmStoreLocation(t.Context()) })
	f.stopNodes(f.nodes[1])
	require.False(t, f.nodes[0].ConfirmStoreLocation(t.Context()), "a silent member")
}
