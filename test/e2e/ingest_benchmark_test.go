package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpclient"
	"github.com/dalmora-pay/retrace/internal/otlp/otlpjson"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

var ingestRate = flag.Float64("ingest-rate", 50, "offered MB/s of protobuf spans in BenchmarkOTLPIngest")

type ingestVariant struct {
	name, contentType, encoding string // contentType is empty for gRPC.
	agentFlags                  []string
}

// BenchmarkOTLPIngest reports the CPU that one agent process uses for batches of 512 spans, the default of stock
// SDKs. Run it with -benchtime 2000x, which is 10 s at 50 MB/s.
func BenchmarkOTLPIngest(b *testing.B) {
	var requests [][]byte
	for spans := range slices.Chunk(otlptest.GenerateHTTPSpans(1, 64*512), 512) {
		requests = append(requests, otlptest.NewRequest("checkout", spans...))
	}
	// Dry run separates the cost of evaluation from that of the triggered traces.
	rules, err := os.ReadFile("../../internal/agent/rules/testdata/ten-rules.yaml")
	rulesPath := filepath.Join(b.TempDir(), "rules.yaml")
	if err = errors.Join(err, os.WriteFile(rulesPath, bytes.ReplaceAll(rules, []byte("- name:"), []byte("- dry_run: true\n    name:")), 0o600)); err != nil {
		b.Fatal(err)
	}
	for _, variant := range []ingestVariant{
		{name: "grpc"},
		{name: "grpc_ten_rules", agentFlags: []string{"--rules", rulesPath}},
		{name: "http", contentType: protobufContentType},
		{name: "http_gzip", contentType: protobufContentType, encoding: "gzip"},
		{name: "http_json", contentType: "application/json"},
	} {
		b.Run(variant.name, func(b *testing.B) {
			if err := variant.measureIngest(b, requests); err != nil {
				b.Fatal(err)
			}
		})
	}
}

func (variant ingestVariant) measureIngest(b *testing.B, requests [][]byte) error {
	cluster, err := localcluster.Start(b.Context(), localcluster.Options{
		Binary: retraceBinary, DataDirectory: b.TempDir(), Coordinators: 3, HostNames: localcluster.GetHostNames(1),
		BufferBytes: 64 * bytesize.MB, AgentFlags: variant.agentFlags,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	agent := cluster.Agents[0]
	exporter, err := otlpclient.New("grpc://"+agent.GRPCAddress, nil)
	if err != nil {
		return err
	}
	defer exporter.Close()

	var senders errgroup.Group
	senders.SetLimit(4)
	start, startCPU, sentMB := time.Now(), localcluster.GetUsage(agent).CPUSeconds, 0.0
	for sequence := 0; b.Loop(); sequence++ {
		request := requests[sequence%len(requests)]
		senders.Go(func() error {
			return variant.sendBatch(b.Context(), agent, exporter, copyWithNewTraceIDs(request, sequence))
		})
		sentMB += float64(len(request)) / bytesize.MB
		time.Sleep(time.Duration(sentMB / *ingestRate * float64(time.Second)) - time.Since(start))
	}
	err = senders.Wait()
	b.ReportMetric(sentMB/time.Since(start).Seconds(), "MB/s")
	b.ReportMetric((localcluster.GetUsage(agent).CPUSeconds-startCPU)/sentMB*50, "cores/(50MB/s)")
	return err
}

func copyWithNewTraceIDs(request []byte, sequence int) []byte {
	request = bytes.Clone(request)
	_ = otlp.ScanRequest(request, func(_ *otlp.Source, id model.TraceID, span []byte) { // The request is valid.
		binary.BigEndian.PutUint64(span[bytes.Index(span, id[:]):], uint64(sequence))
	})
	return request
}

func (variant ingestVariant) sendBatch(ctx context.Context, agent *localcluster.Node, exporter *otlpclient.Client, body []byte) (err error) {
	switch {
	case variant.contentType == "":
		_, err = exporter.Send(ctx, body)
		return err
	case variant.encoding == "gzip":
		body = compressWithGzip(body)
	case variant.contentType != protobufContentType:
		if body, err = otlpjson.ConvertToJSON(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, agent.HTTPURL+"/v1/traces", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{"Content-Type": {variant.contentType}, "Content-Encoding": {variant.encoding}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if message, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("export: status %d: %q", response.StatusCode, message)
	}
	return nil
}
