package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/block"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// filler stores traces through the restore endpoint, which commits each request at once. They have the manifest of one real trace.
type filler struct {
	clients  []*client.Client
	template model.Revision
}

// encodeTrace returns an OTLP request with one span.
func encodeTrace(id model.TraceID, payloadBytes int) ([]byte, error) {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "web")
	span := resource.ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetTraceID(pcommon.TraceID(id))
	span.SetSpanID(pcommon.SpanID{1})
	span.SetName("operation")
	span.SetStartTimestamp(pcommon.NewTimestampFromTime(time.Now().Add(-time.Millisecond)))
	span.SetEndTimestamp(pcommon.NewTimestampFromTime(time.Now()))
	payload := make([]byte, payloadBytes)
	_, _ = rand.Read(payload) // It never fails.
	span.Attributes().PutEmptyBytes("payload").FromRaw(payload)
	return new(ptrace.ProtoMarshaler).MarshalTraces(traces)
}

func createTraceID(shard int) (id model.TraceID) {
	for id == (model.TraceID{}) || id.Shard(shardCount) != shard {
		_, _ = rand.Read(id[:]) // It never fails.
	}
	return id
}

func storeRealTrace(ctx context.Context, cluster *localcluster.Cluster, id model.TraceID) error {
	body, err := encodeTrace(id, 0)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, cluster.Agents[0].HTTPURL+"/v1/traces", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	if err := errors.Join(response.Body.Close(), cluster.Agents[0].Client.Trigger(ctx, id, "slow")); err != nil {
		return err
	}
	_, err = cluster.Coordinators[0].Client.WaitForTrace(ctx, id)
	return err
}

func newFiller(ctx context.Context, cluster *localcluster.Cluster) (*filler, error) {
	f := &filler{}
	for _, node := range cluster.Coordinators {
		f.clients = append(f.clients, node.Client)
	}
	if err := storeRealTrace(ctx, cluster, createTraceID(0)); err != nil {
		return nil, fmt.Errorf("store the template: %w", err)
	}
	listing, err := f.clients[0].GetBackupListing(ctx)
	if err != nil {
		return nil, err
	}
	pack := listing.Shards[0].Packs[len(listing.Shards[0].Packs)-1]
	data, _, err := f.clients[0].GetBackupSegment(ctx, 0, pack.ID, 0, pack.Length)
	if err != nil {
		return nil, err
	}
	pages, err := segment.DecodePages(data)
	if err != nil {
		return nil, err
	}
	f.template = pages[len(pages)-1].Revision
	return f, nil
}

// storeRound stores one trace in each shard.
func (f *filler) storeRound(ctx context.Context) error {
	var requests errgroup.Group
	for shard := range shardCount {
		requests.Go(func() error { return f.storeTrace(ctx, shard) })
	}
	return requests.Wait()
}

func (f *filler) storeTrace(ctx context.Context, shard int) error {
	const maxAttemptCount = 10
	page := segment.Page{Revision: f.template}
	page.Header.TraceID = createTraceID(shard)
	page.Header.Revision = 1
	page.Header.AcceptedAtUnixMicro = time.Now().UnixMicro()
	request, err := encodeTrace(page.Header.TraceID, *traceBytes)
	if err != nil {
		return err
	}
	var encoder block.Encoder
	if err := otlp.ScanRequest(request, func(source *otlp.Source, _ model.TraceID, span []byte) { encoder.AddSpan(source, span) }); err != nil {
		return err
	}
	page.Data = []model.HostData{{Blocks: encoder.AppendBlock(nil)}}
	body := segment.EncodePages([]segment.Page{page}, false)
	for attempt := 1; ; attempt++ { // A leadership may move.
		if _, err := f.clients[shard%len(f.clients)].RestoreSegment(ctx, body); err == nil || attempt == maxAttemptCount || ctx.Err() != nil {
			return err
		}
		time.Sleep(time.Second)
	}
}

// fillPacks stores the traces that the shards lack for a total of packCount packs.
func (f *filler) fillPacks(ctx context.Context, packCount int) error {
	listing, err := f.clients[0].GetBackupListing(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	shards, ctx := errgroup.WithContext(ctx)
	for shard, listed := range listing.Shards {
		shards.Go(func() error {
			for range (packCount/shardCount - len(listed.Packs)) * max(1, *packBytes / *traceBytes) {
				if err := f.storeTrace(ctx, shard); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := shards.Wait(); err != nil {
		return err
	}
	fmt.Printf("fill: %.0f s\n", time.Since(startTime).Seconds())
	return nil
}
