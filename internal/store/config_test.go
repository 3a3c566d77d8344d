package store

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/store/s3"
)

func TestInvalidConfigNamesTheFlag(t *testing.T) {
	t.Parallel()
	replica := startCluster(t, Config{}, useSmallLimits).replicas[0]
	replica.stop()
	const endpoint = "http://127.0.0.1:0"
	for expected, config := range map[string]Config{
		"--store":            {Backend: "disk"},
		"--retention":        {Retention: -time.Hour},
		"--s3-endpoint":      {Backend: BackendS3},
		"--s3-bucket":        {Backend: BackendS3, S3: s3.Config{Endpoint: endpoint}},
		"--s3-access-key-id": {Backend: BackendS3, S3: s3.Config{Endpoint: endpoint, Bucket: "traces"}},
		"--store=replicated": {Backend: BackendS3, S3: s3.Config{Endpoint: endpoint, Bucket: "traces", AccessKeyID: "a", SecretAccessKey: "b"}},
	} {
		node, err := NewNode(config, replica.name, nil, http.NewServeMux(), slog.New(slog.DiscardHandler), prometheus.NewRegistry())
		if err == nil {
			node.coordinator = replica
			_, err = node.OpenShard(0, replica.directory, "cluster", replica)
		}
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %s", err, expected)
		}
	}
}
