package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/klauspost/compress/gzip"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dalmora-pay/retrace/sdk"
)

// sendFunc returns once the destination has the batch. It is safe for concurrent use.
type sendFunc func(context.Context, *batch) error

func newLibrarySender(provider *sdk.Provider) sendFunc {
	return func(ctx context.Context, b *batch) error {
		for first := 0; first < len(b.spans); first += spansPerTrace {
			visit := provider.StartRootVisit(sdk.TraceID(b.binaryIDs[first]))
			for _, span := range b.spans[first : first+spansPerTrace] {
				visit.WriteSpan(span)
			}
			visit.End()
		}
		return errors.Join(provider.ForceFlush(ctx), checkNoDrops(provider))
	}
}

func checkNoDrops(provider *sdk.Provider) error {
	if count := provider.GetStats().DroppedRecordCount; count > 0 {
		return fmt.Errorf("the library dropped %d records", count)
	}
	return nil
}

// newGRPCSender uses one connection, which closes when ctx ends.
func newGRPCSender(ctx context.Context, address string) (sendFunc, error) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return func(ctx context.Context, b *batch) error {
		request := &emptypb.Empty{}
		request.ProtoReflect().SetUnknown(b.protobuf) // Unknown fields are sent verbatim.
		return conn.Invoke(ctx, "/opentelemetry.proto.collector.trace.v1.TraceService/Export", request, &emptypb.Empty{})
	}, nil
}

type httpSender struct {
	url         string
	client      *http.Client
	compressors sync.Pool
}

func newHTTPSender(baseURL string) *httpSender {
	s := &httpSender{url: baseURL + "/v1/traces", client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: senderCount}}}
	s.compressors.New = func() any { return gzip.NewWriter(nil) }
	return s
}

func (s *httpSender) sendProtobuf(ctx context.Context, b *batch) error {
	return s.postBody(ctx, b.protobuf, "Content-Type", "application/x-protobuf")
}

func (s *httpSender) sendJSON(ctx context.Context, b *batch) error {
	return s.postBody(ctx, b.json, "Content-Type", "application/json")
}

func (s *httpSender) sendGzip(ctx context.Context, b *batch) error {
	compressor := s.compressors.Get().(*gzip.Writer)
	defer s.compressors.Put(compressor)
	var body bytes.Buffer
	compressor.Reset(&body)
	_, err := compressor.Write(b.protobuf)
	if err := errors.Join(err, compressor.Close()); err != nil {
		return err
	}
	return s.postBody(ctx, body.Bytes(), "Content-Type", "application/x-protobuf", "Content-Encoding", "gzip")
}

// postBody takes headers as alternating names and values.
func (s *httpSender) postBody(ctx context.Context, body []byte, headers ...string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("POST %s: %s: %q", s.url, response.Status, content)
	}
	return err
}
