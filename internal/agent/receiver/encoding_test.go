package receiver

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const jsonRequest = `{"resourceSpans":[{"scopeSpans":[{"spans":[{"traceId":"00000000000000000000000000000001","spanId":"0000000000000001"}]}]}]}`

func compressWithZstd(t *testing.T, body []byte, options ...zstd.EOption) []byte {
	var compressed bytes.Buffer
	writer, err := zstd.NewWriter(&compressed, options...)
	require.NoError(t, err)
	_, err = writer.Write(body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return compressed.Bytes()
}

func invokeExport(t *testing.T, connection *grpc.ClientConn, body []byte, options ...grpc.CallOption) error {
	var request emptypb.Empty
	request.ProtoReflect().SetUnknown(body)
	return connection.Invoke(t.Context(), exportMethod, &request, new(emptypb.Empty), options...)
}

func TestZstdExportIsStored(t *testing.T) {
	for _, spanCount := range []int{1, 20_000} { // A single segment, and a stream with a window of 8 MiB.
		request, sink := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, spanCount)...), new(recordingSink)
		require.Equal(t, http.StatusOK, postBody(sink, contentTypeProtobuf, "zstd", bytes.NewReader(compressWithZstd(t, request))).Code)
		require.NoError(t, invokeExport(t, startGRPC(t, sink, func(string, string) error { return nil }), request, grpc.UseCompressor("zstd")))
		require.Equal(t, effects{SpanCount: 2 * spanCount}, sink.update(func() {}))
	}
}

func TestZstdWindowAboveTheRequestLimitIsLowered(t *testing.T) {
	half, sink := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 4000)...), new(recordingSink)
	body := compressWithZstd(t, bytes.Repeat(half, 2), zstd.WithWindowSize(128<<20))
	post := httptest.NewRequest(http.MethodPost, exportPath, bytes.NewReader(body))
	post.Header = http.Header{"Content-Type": {contentTypeProtobuf}, "Content-Encoding": {"zstd"}}
	newSmallReceiver(sink).ServeHTTP(httptest.NewRecorder(), post)
	require.Equal(t, effects{SpanCount: 8000}, sink.effects)
	windowBytes, err := limitZstdWindow(body, 4_200_000)
	require.NoError(t, err)
	require.EqualValues(t, 4608<<10, windowBytes)
}

func TestUnreadableExportIsALossAndAStrayRequestIsNot(t *testing.T) {
	request := otlptest.NewRequest("service", otlptest.GenerateHTTPSpans(1, 1000)...)
	for name, test := range map[string]struct {
		path, contentType, encoding string
		body                        []byte
		expectedStatus              int
		isLoss                      bool
	}{
		"unknown encoding":       {exportPath, contentTypeProtobuf, "snappy", []byte("opaque"), 415, true},
		"unknown content type":   {exportPath, "application/protobuf", "", request, 415, true},
		"gzip with no header":    {exportPath, contentTypeProtobuf, "", compressBody(request), 400, true},
		"zstd with no header":    {exportPath, contentTypeJSON, "", compressWithZstd(t, []byte(jsonRequest)), 400, true},
		"header with no zstd":    {exportPath, contentTypeProtobuf, "zstd", request, 400, true},
		"zstd segment too large": {exportPath, contentTypeProtobuf, "zstd", []byte("\x28\xb5\x2f\xfd\xa0\x00\x00\x00\x40"), 413, true},
		"JSON declared protobuf": {exportPath, contentTypeProtobuf, "", []byte(jsonRequest), 400, true},
		"protobuf declared JSON": {exportPath, contentTypeJSON, "", request, 400, true},
		"wrong path":             {"/", contentTypeProtobuf, "", request, 404, true},
		"form":                   {exportPath, "application/x-www-form-urlencoded", "", []byte("a=b"), 415, false},
		"empty body":             {exportPath, contentTypeProtobuf, "snappy", nil, 415, false},
		"other JSON":             {"/", contentTypeJSON, "", []byte(`{"a":1}`), 404, false},
	} {
		sink, recorder := new(refusalSink), httptest.NewRecorder()
		post := httptest.NewRequest(http.MethodPost, test.path, bytes.NewReader(test.body))
		post.Header = http.Header{"Content-Type": {test.contentType}, "Content-Encoding": {test.encoding}}
		newSmallReceiver(sink).ServeHTTP(recorder, post)
		require.Equal(t, test.expectedStatus, recorder.Code, name)
		require.Equal(t, test.isLoss, sink.HostLoss, name)
		require.Equal(t, test.isLoss, sink.expectsStockSpans, name)
	}
}

// unknownCompressor is a grpc.Compressor that no server has.
type unknownCompressor struct{}

func (unknownCompressor) Type() string { return "unknown" }

func (unknownCompressor) Do(destination io.Writer, message []byte) error {
	_, err := destination.Write(message)
	return err
}

func TestUnknownGRPCEncodingIsALoss(t *testing.T) {
	sink := new(recordingSink)
	server := newSmallReceiver(sink).NewGRPCServer(func(string, string) error { return nil })
	connection := connectToServer(t, server, grpc.WithCompressor(unknownCompressor{})) //nolint:staticcheck // The replacement would register it for the server too.
	require.Equal(t, codes.Unimplemented, status.Code(invokeExport(t, connection, newRequest("span"))))
	testutil.WaitUntil(t, "the loss is recorded", func() bool { return sink.update(func() {}).HostLoss })
}

func TestSearchIsCompleteOnlyIfItFindsEveryTraceID(t *testing.T) {
	request, _ := encodeTraces(t, 0, false)
	document, _ := encodeTraces(t, 0, true)
	ignoreID := func(model.TraceID) {}
	require.True(t, searchProtobuf(bytes.NewReader(request), ignoreID))
	require.True(t, searchJSON(bytes.NewReader(document), ignoreID))
	require.False(t, searchProtobuf(bytes.NewReader(request[:len(request)-1]), ignoreID))
	require.False(t, searchJSON(bytes.NewReader(document[:len(document)-1]), ignoreID))
	require.False(t, searchProtobuf(bytes.NewReader(otlptest.NewRequest("service", []byte("\x0a\x0812345678"))), ignoreID), "the decoder pads that ID")
	require.False(t, searchJSON(strings.NewReader(strings.Replace(jsonRequest, `"spans":[`, `"spans":[{"trace\u0049d":"02"},`, 1)), ignoreID))
}
