package s3

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
)

func TestDeletionEntriesBelongToOneClusterAndExpire(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	bucket, err := NewBucket(Config{
		Endpoint: testserver.StartS3(t).EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket,
		AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
	})
	require.NoError(t, err)
	now := time.Now()
	require.NoError(t, bucket.PutDeletionEntry(t.Context(), "other", []byte("foreign"), now.Add(-9*day), 3*day))
	for index, line := range []string{"expired", "kept", "first", "second"} {
		age := []time.Duration{4 * day, 3 * day, 0, 0}[index]
		require.NoError(t, bucket.PutDeletionEntry(t.Context(), "own", []byte(line), now.Add(-age), 3*day))
	}
	for clusterID, expected := range map[string][]string{"own": {"kept", "first", "second"}, "other": {"foreign"}, "empty": {}} {
		lines, err := bucket.ReadDeletionEntries(t.Context(), clusterID)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, strings.Fields(string(lines)), clusterID)
	}
}
