package plugins

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// triggerOutcomes has the trigger names that a mock queue does not answer with model.OutcomeAccepted.
var triggerOutcomes = map[string]model.Outcome{
	"storm": model.OutcomeOverloaded, "deferred": model.OutcomeAcceptedUnstored, "full": model.OutcomeStorageFull,
	"muted": model.OutcomeMuted, "limited": model.OutcomeLimited,
}

// queueAgent is the agent's real end of the queues. It reads them only when the test drains it.
type queueAgent struct {
	*queuetest.Agent
	propagation breadcrumb.Propagation
	triggers    chan model.TriggerRequest // Each that arrives. One named "unanswered" gets no answer at its first arrival.
}

func newQueueAgent(t testing.TB) *queueAgent {
	a := &queueAgent{Agent: queuetest.NewAgent(t, "host"), triggers: make(chan model.TriggerRequest, 1024)}
	a.propagation.Key = breadcrumb.NewKey(queuetest.ClusterID)
	a.propagation.ExternalAddressText = readVectors(t).ExternalAddresses
	a.propagation.ExternalAddresses = regexp.MustCompile(a.propagation.ExternalAddressText)
	var seenIDs sync.Map
	a.Options.OnTriggers = func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
		for _, request := range requests {
			a.triggers <- request
			if _, isRepeated := seenIDs.LoadOrStore(request.ID, true); request.Name == "unanswered" && !isRepeated {
				continue
			}
			outcome, found := triggerOutcomes[request.Name]
			if !found {
				outcome = model.OutcomeAccepted
			}
			producer.SendResults([]model.TriggerResult{{RequestID: request.RequestID, Outcome: outcome}})
		}
	}
	return a
}

func (a *queueAgent) start() *queueAgent {
	a.Start().Server.SetPropagation(a.propagation)
	return a
}

// listQueues returns the paths of the queue files.
func (a *queueAgent) listQueues() []string {
	paths, _ := filepath.Glob(filepath.Dir(a.Options.SocketPath) + "/*queues*/*") // The pattern is valid.
	nested, _ := filepath.Glob(filepath.Dir(a.Options.SocketPath) + "/*queues*/*/*")
	return slices.DeleteFunc(append(paths, nested...), func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || !info.Mode().IsRegular()
	})
}

// lineReader copies the lines that the agent has read from rings that do not wrap. The agent itself keeps only their meaning.
type lineReader struct {
	file      *os.File
	positions [queuetest.LaneIndex + 1]uint64
}

// readLines reads the lane first, as the agent does. A plug-in writes a start there while it has a backlog.
func (r *lineReader) readLines(t testing.TB) []string {
	const subqueueSizeOffset, subqueueOffset = 12, 24576
	var header [subqueueOffset]byte
	if _, err := r.file.ReadAt(header[:], 0); errors.Is(err, io.EOF) { // The agent is still creating the file.
		return nil
	} else if !assert.NoError(t, err) {
		return nil
	}
	laneOffset := subqueueOffset + uint64(binary.LittleEndian.Uint32(header[subqueueSizeOffset:]))
	return append(r.readRing(t, header[:], queuetest.LaneIndex, laneOffset), r.readRing(t, header[:], 0, subqueueOffset)...)
}

func (r *lineReader) readRing(t testing.TB, header []byte, ringIndex int, dataOffset uint64) (lines []string) {
	const firstTailOffset, cursorBytes, frameHeaderBytes, recordHeaderBytes = 192, 128, 12, 4
	position, tail := r.positions[ringIndex], binary.LittleEndian.Uint64(header[firstTailOffset+cursorBytes*ringIndex:])
	frames := make([]byte, tail-position)
	_, err := r.file.ReadAt(frames, int64(dataOffset+position))
	if !assert.NoError(t, err) {
		return nil
	}
	for r.positions[ringIndex] = tail; len(frames) > 0; {
		end := frameHeaderBytes + binary.LittleEndian.Uint32(frames[4:])
		if record := frames[frameHeaderBytes:end]; record[3] == queuetest.KindLine {
			lines = append(lines, string(record[recordHeaderBytes:]))
		}
		frames = frames[end:]
	}
	return lines
}

// addQueue gives the mock a socket, and adds the content of its queues to the exports.
func (a *mockAgent) addQueue(t testing.TB) *mockAgent {
	a.queue = newQueueAgent(t)
	a.queue.Options.BudgetBytes = 64 << 20
	a.queue.start()
	readers, spanCount := map[string]*lineReader{}, 0
	a.drainQueue = func() {
		for _, path := range a.queue.listQueues() { // The drain deletes the queue of a process that has exited.
			if readers[path] == nil {
				file, err := os.Open(path)
				require.NoError(t, err)
				t.Cleanup(func() { _ = file.Close() })
				readers[path] = &lineReader{file: file}
			}
		}
		records := a.queue.Drain()
		assert.Empty(t, records.Drops)
		for _, span := range records.Spans[spanCount:] {
			resource, scope, decoded := decodeQueuedSpan(t, span)
			a.exports.spans = append(a.exports.spans, decoded)
			a.exports.spanDocuments = append(a.exports.spanDocuments, encodeSpanJSON(resource, scope, decoded))
		}
		spanCount = len(records.Spans)
		for _, reader := range readers {
			a.exports.records = append(a.exports.records, reader.readLines(t)...)
		}
	}
	return a
}

func TestMockQueueExportsTheLinesOfBothRings(t *testing.T) {
	t.Parallel()
	const visitFields = inboundTraceID + " " + inboundSpanID + " root 2"
	const startLine, endLine = "S " + visitFields, "E " + visitFields + " 0 0"
	agent := startMockAgent(t).addQueue(t)
	client := queuetest.ConnectNamed(t, agent.queue.Options.SocketPath)
	require.True(t, client.WriteFrame(queuetest.LaneIndex, queuetest.EncodeRecord(queuetest.KindLine, []byte(startLine))))
	require.True(t, client.WriteFrame(0, queuetest.EncodeRecord(queuetest.KindLine, []byte(endLine))))
	require.Equal(t, []string{startLine, endLine}, agent.takeRecords(t, 0).records)
	require.Empty(t, agent.takeRecords(t, 0).records)
}

func decodeQueuedSpan(t testing.TB, span queuetest.Span) (ptrace.ResourceSpans, ptrace.ScopeSpans, ptrace.Span) {
	appendField := func(message []byte, number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(slices.Clone(message), number, protowire.BytesType), content)
	}
	request := appendField(nil, 1, appendField(span.Source.Resource, 2, appendField(span.Source.Scope, 2, span.Encoded)))
	traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(request)
	require.NoError(t, err)
	resource := traces.ResourceSpans().At(0)
	scope := resource.ScopeSpans().At(0)
	require.Equal(t, span.TraceID, model.TraceID(scope.Spans().At(0).TraceID()))
	return resource, scope, scope.Spans().At(0)
}

// drainInBackground reads the queues often, until the result is called.
func (a *queueAgent) drainInBackground(t testing.TB) (stop func()) {
	var group sync.WaitGroup
	stopped := make(chan struct{})
	group.Go(func() {
		for wait.Sleep(t.Context(), time.Millisecond) {
			select {
			case <-stopped:
				return
			default:
				a.Drain()
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
	}
}
