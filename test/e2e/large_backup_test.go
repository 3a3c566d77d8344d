package e2e

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// One of the four coordinators has no replica, so it forwards the stream of another.
func TestEveryCoordinatorSendsALargePageToABackup(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Coordinators: 4, Shards: 1, CoordinatorFlags: []string{"--memory-limit=500MB"}})
	readPages := func(node *localcluster.Node) (pages []segment.Page) {
		testutil.WaitForSuccess(t, func() error {
			listing, err := node.Client.GetBackupListing(newWaitContext(t))
			if pages = nil; err != nil {
				return err
			}
			for _, pack := range listing.Shards[0].Packs {
				for offset := int64(0); offset < pack.Length; {
					var data []byte
					if data, offset, err = node.Client.GetBackupSegment(newWaitContext(t), 0, pack.ID, offset, pack.Length); err != nil {
						return err
					}
					decoded, err := segment.DecodePages(data)
					require.NoError(t, err)
					pages = append(pages, decoded...)
				}
			}
			return nil
		})
		return pages
	}
	storeOneSpanTraces(t, cluster, 1)
	stored := readPages(cluster.Coordinators[0])
	expected := []segment.Page{stored[len(stored)-1]}
	expected[0].Header.TraceID, expected[0].Header.Revision = model.TraceID{1}, 1
	for range 10 {
		blocks := make([]byte, 1<<20)
		_, _ = rand.Read(blocks) // It never fails.
		expected[0].Data = append(expected[0].Data, model.HostData{Blocks: blocks})
	}
	encoded := segment.EncodePages(expected, false)
	testutil.WaitForSuccess(t, func() error {
		_, err := cluster.Coordinators[0].Client.RestoreSegment(newWaitContext(t), encoded)
		return err
	})
	for _, node := range cluster.Coordinators {
		actual := readPages(node)
		require.True(t, bytes.Equal(encoded, segment.EncodePages(actual[len(actual)-1:], false)), node.Name)
	}
}
