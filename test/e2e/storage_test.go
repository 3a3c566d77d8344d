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

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/testserver"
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

func TestExportSurvivesOutageAndFailover(t *testing.T) {
	t.Parallel()
	var isUp atomic.Bool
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
	cluster := startCluster(t, localcluster.Options{CoordinatorFlags: []string{"--export-endpoint=" + destination.URL}})
	ids := storeOneSpanTraces(t, cluster, 40)
	cluster.Coordinators[0].Kill()
	isUp.Store(true)
	testutil.WaitForSuccess(t, func() error {
		for _, id := range ids {
			if _, found := received.Load(id); !found {
				return fmt.Errorf("trace %s is not exported", id)
			}
		}
		return nil
	})
}

func TestS3StoreServesTracesAfterRestartOfAllCoordinators(t *testing.T) {
	t.Parallel()
	endpoint := testserver.StartS3(t).EndpointURL().String()
	cluster := startCluster(t, localcluster.Options{CoordinatorFlags: []string{
		"--store=s3", "--s3-endpoint=" + endpoint, "--s3-bucket=" + testserver.S3Bucket,
		"--s3-access-key-id=" + testserver.S3AccessKeyID, "--s3-secret-access-key=" + testserver.S3SecretAccessKey,
	}})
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
