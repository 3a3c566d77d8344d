package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/localcluster/testserver"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// storeOneSpanTraces returns the IDs of count finished traces, each with one span named "charge".
func storeOneSpanTraces(t *testing.T, cluster *localcluster.Cluster, count int) []client.TraceID {
	t.Helper()
	ids := make([]client.TraceID, count)
	for index := range ids {
		ids[index] = newTraceID()
		sendTraces(t, cluster.Agents[0], buildTraces(ids[index], "checkout", testSpan{name: "charge", id: 1}))
		triggerTrace(t, cluster.Agents[0], ids[index], "slow")
	}
	for _, id := range ids {
		waitForTrace(t, cluster.Coordinators[0], id)
	}
	return ids
}

func TestCorruptPackIsReadFromPeerAndRepaired(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1})
	id, damaged := storeOneSpanTraces(t, cluster, 1)[0], cluster.Coordinators[0]
	var packPath string
	var expected []byte
	testutil.WaitForSuccess(t, func() error {
		_ = filepath.WalkDir(damaged.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Ext(path) == ".pack" {
				packPath = path
			}
			return nil
		})
		if expected, _ = os.ReadFile(packPath); !bytes.Contains(expected, id[:]) {
			return errors.New("no pack file holds the trace")
		}
		return nil
	})
	require.NoError(t, os.WriteFile(packPath, make([]byte, len(expected)), 0o600))

	requireTrace(t, waitForTrace(t, damaged, id), client.StatusComplete, "charge")
	testutil.WaitForSuccess(t, func() error {
		if actual, _ := os.ReadFile(packPath); !bytes.HasPrefix(actual, expected) {
			return fmt.Errorf("%s is not repaired", packPath)
		}
		return nil
	})
}

func TestSizeCapRefusesTriggersUntilTracesExpire(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Options{Shards: 1, CoordinatorFlags: []string{"--max-shard-size=1", "--min-retention=8s"}})
	id, coordinator := storeOneSpanTraces(t, cluster, 1)[0], cluster.Coordinators[0]
	testutil.WaitForSuccess(t, func() error {
		body := fmt.Appendf(nil, `{"trace_id": "%s", "name": "slow"}`, newTraceID())
		status, response := sendRequest(t, http.MethodPost, coordinator.APIURL+"/api/v1/triggers", body, "Content-Type", "application/json")
		if status != http.StatusTooManyRequests || !bytes.Contains(response, []byte("storage_full")) {
			return fmt.Errorf("trigger has status %d and body %s, expected 429 and storage_full", status, response)
		}
		return nil
	})
	triggerTrace(t, coordinator, newTraceID(), "slow")
	testutil.WaitForSuccess(t, func() error {
		if status, _ := sendRequest(t, http.MethodGet, coordinator.APIURL+"/api/v1/traces/"+id.String(), nil); status != http.StatusNotFound {
			return fmt.Errorf("expired trace has status %d, expected 404", status)
		}
		return nil
	})
}

// startRecordingDestination starts an OTLP/HTTP server that answers 503 unless isUp is set.
func startRecordingDestination(t *testing.T, isUp *atomic.Bool) (url string, isReceived func(client.TraceID) bool) {
	var received sync.Map
	destination := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || !isUp.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else if err := otlp.ScanRequest(body, func(_ *otlp.Source, id client.TraceID, _ []byte) { received.Store(id, true) }); err != nil {
			t.Error(err)
		}
	}))
	t.Cleanup(destination.Close)
	return destination.URL, func(id client.TraceID) bool {
		_, found := received.Load(id)
		return found
	}
}

func TestExportSurvivesOutageAndFailover(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
	destination, isReceived := startRecordingDestination(t, &isUp)
	cluster := startCluster(t, localcluster.Options{CoordinatorFlags: []string{"--export-endpoint=" + destination}})
	ids := storeOneSpanTraces(t, cluster, 40)
	cluster.Coordinators[0].Kill()
	isUp.Store(true)
	testutil.WaitForSuccess(t, func() error {
		for _, id := range ids {
			if !isReceived(id) {
				return fmt.Errorf("trace %s is not exported", id)
			}
		}
		return nil
	})
}

func listS3Flags(endpoint string) []string {
	return []string{
		"--store=s3", "--s3-endpoint=" + endpoint, "--s3-bucket=" + testserver.S3Bucket,
		"--s3-access-key-id=" + testserver.S3AccessKeyID, "--s3-secret-access-key=" + testserver.S3SecretAccessKey,
	}
}

func startS3Cluster(t *testing.T, coordinatorCount int) *localcluster.Cluster {
	return startCluster(t, localcluster.Options{Coordinators: coordinatorCount, Shards: 3, CoordinatorFlags: listS3Flags(testserver.StartS3(t).EndpointURL().String())})
}

func TestCoordinatorWithWrongS3SecretIsNotReadyAndAcceptsNoTrigger(t *testing.T) {
	t.Parallel()
	coordinator := startS3Cluster(t, 1).Coordinators[0]
	coordinator.Kill()
	coordinator.Command = append(coordinator.Command, "--s3-secret-access-key=wrong")
	require.NoError(t, coordinator.Start())
	id := newTraceID()
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, coordinator, id) }) // The shard has a leader.
	require.Error(t, coordinator.Client.Trigger(newWaitContext(t), id, "slow"))
	require.NoError(t, checkTraceIsAbsent(t, coordinator, id))
	testutil.WaitForSuccess(t, func() error { return checkUnreadyReason(t, coordinator, "and the credentials") })
}

func TestS3StoreServesTracesAfterRestartOfAllCoordinators(t *testing.T) {
	t.Parallel()
	cluster := startS3Cluster(t, 3)
	ids := storeOneSpanTraces(t, cluster, 20)
	for _, coordinator := range cluster.Coordinators {
		coordinator.Kill()
	}
	for _, coordinator := range cluster.Coordinators[1:] {
		require.NoError(t, coordinator.Start())
	}
	for _, id := range ids {
		requireTrace(t, waitForTrace(t, cluster.Coordinators[1], id), client.StatusComplete, "charge")
	}
}

func TestRetentionCountsFromLatestTrigger(t *testing.T) {
	t.Parallel()
	const retention = 24 * time.Second
	cluster := startCluster(t, localcluster.Options{Shards: 1, HostNames: localcluster.GetHostNames(1), CoordinatorFlags: []string{"--retention=" + retention.String()}})
	coordinator, ids := cluster.Coordinators[0], storeOneSpanTraces(t, cluster, 3)
	first := waitForTrace(t, coordinator, ids[0]).Triggers[0]
	time.Sleep(time.Until(first.AcceptedAt.Add(retention * 3 / 4)))
	triggerTrace(t, cluster.Agents[0], ids[0], first.Name)
	triggerTrace(t, coordinator, ids[1], "dispute")
	testutil.WaitForSuccess(t, func() error { return checkTraceIsAbsent(t, coordinator, ids[2]) })
	for _, id := range ids[:2] {
		actual, err := coordinator.Client.WaitForTrace(newWaitContext(t), id)
		require.NoError(t, err)
		requireTrace(t, actual, client.StatusComplete, "charge")
		require.Equal(t, first.Name, actual.Triggers[0].Name)
	}
}
