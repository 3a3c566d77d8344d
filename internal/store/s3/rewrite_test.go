package s3

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// expiredContext has a deadline in the past and is not canceled, as a context is when its process resumes from a pause.
type expiredContext struct{ context.Context }

func (expiredContext) Deadline() (time.Time, bool) { return time.Now().Add(-time.Minute), true }

func TestUploadOfAFormerLeaderDoesNotKeepErasedSpans(t *testing.T) {
	t.Parallel()
	client := testserver.StartS3(t)
	require.NoError(t, client.EnableVersioning(t.Context(), testserver.S3Bucket))
	bucket, err := NewBucket(Config{
		Endpoint: client.EndpointURL().String(), Region: testserver.S3Region, Bucket: testserver.S3Bucket,
		AccessKeyID: testserver.S3AccessKeyID, SecretAccessKey: testserver.S3SecretAccessKey,
	})
	require.NoError(t, err)
	secret := []byte("the span of a deleted trace")
	hasSecret := func() bool {
		for info := range client.ListObjectsIter(t.Context(), bucket.name, minio.ListObjectsOptions{Recursive: true, WithVersions: true}) {
			require.NoError(t, info.Err)
			reader, err := client.GetObject(t.Context(), bucket.name, info.Key, minio.GetObjectOptions{VersionID: info.VersionID})
			require.NoError(t, err)
			content, err := io.ReadAll(reader)
			if require.NoError(t, err); bytes.Contains(content, secret) {
				return true
			}
		}
		return false
	}
	var builder segment.Builder
	for index, blocks := range [][]byte{secret, []byte("another span")} {
		builder.Add(&model.Revision{Header: model.TraceHeader{TraceID: model.TraceID{byte(index + 1)}, Revision: 1}, Data: []model.HostData{{Blocks: blocks}}})
	}
	encoded, id := builder.Encode(false), catalog.PackID{Term: 1, Number: 1}
	encoded.SetLocation(segment.Location{LogID: 1, Pack: id})
	footer, err := table.Decode(encoded.Bytes()[encoded.Length-encoded.FooterLength:])
	require.NoError(t, err)
	row := footer.ListRows()[0]
	erased := catalog.ExtentSet{{Start: int64(row.PageOffset), End: int64(row.PageOffset) + int64(row.PageLength)}}
	state := &catalog.Catalog{Sealed: []catalog.Pack{{ID: id, Length: encoded.Length, Erased: erased}}, LatestID: id, EndPosition: encoded.Length}
	former, leader := NewBackend(bucket, 1), NewBackend(bucket, 1)
	leader.rewriteTimeout = time.Second
	erasePages := func() error {
		_, err := leader.ErasePages(t.Context(), state, true)
		return err
	}
	require.NoError(t, former.Write(t.Context(), encoded))
	testutil.WaitForSuccess(t, erasePages)
	require.NoError(t, leader.RemoveOldVersions(t.Context()))
	require.False(t, hasSecret())

	require.Error(t, former.Write(expiredContext{t.Context()}, encoded))
	require.False(t, hasSecret(), "an upload after its deadline")

	require.NoError(t, former.Write(t.Context(), encoded))
	require.True(t, hasSecret())
	testutil.WaitUntil(t, "the leader erases an upload that met its deadline", func() bool { return erasePages() == nil && !hasSecret() })

	// passTime moves the last erasure into the past, and runs the inspection that is then due.
	passTime := func(duration time.Duration) {
		schedule := leader.rechecks[id]
		schedule.erasedAt = schedule.erasedAt.Add(-duration)
		leader.rechecks[id] = schedule
		require.NoError(t, erasePages())
	}
	for _, delay := range []time.Duration{10 * time.Second, time.Minute, 29 * time.Minute} {
		passTime(delay)
		require.NoError(t, former.Write(t.Context(), encoded))
		require.True(t, hasSecret())
		passTime(time.Since(leader.rechecks[id].erasedAt))
		require.False(t, hasSecret(), "an upload that the network held for %s", delay)
	}
	passTime(2 * time.Hour)
	require.Zero(t, leader.rechecks[id].delay, "the inspections have ended")
	leader.RequestRecheck()
	require.NoError(t, erasePages())
	require.Zero(t, leader.rechecks[id].delay, "an inspection that finds nothing schedules no other")

	t.Run("delayed_upload", func(t *testing.T) {
		isControl := testutil.StartKnownIssue(t)
		_ = former.Write(t.Context(), encoded) // A fix may make the service refuse these uploads.
		leader.RequestRecheck()
		require.NoError(t, erasePages())
		require.NoError(t, leader.RemoveOldVersions(t.Context()))
		require.False(t, hasSecret(), "after the purge")
		if !isControl { // The control's upload arrives before the first inspection after the purge, and this one after it.
			passTime(10 * time.Minute)
		}
		_ = former.Write(t.Context(), encoded)
		passTime(2 * time.Second)
		require.False(t, hasSecret(), testutil.KnownIssue)
	})
}
