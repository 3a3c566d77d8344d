package shmqueue_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func encodeLine(format string, arguments ...any) []byte {
	return queuetest.EncodeRecord(queuetest.KindLine, fmt.Appendf(nil, format, arguments...))
}

func encodeStart(trace byte) []byte {
	return encodeLine("S %s %016x root 2", model.TraceID{trace}, trace)
}

func encodeEnd(trace byte) []byte {
	return encodeLine("E %s %016x root 2 0 0", model.TraceID{trace}, trace)
}

func encodeSpan(span []byte) []byte {
	id := model.TraceID{1}
	return queuetest.EncodeRecord(queuetest.KindSpan, slices.Concat(id[:], []byte{0, 0}, span))
}

func waitForQueueDeletion(t *testing.T, agent *queuetest.Agent) *queuetest.Records {
	testutil.WaitUntil(t, "the queue is deleted", func() bool {
		agent.Drain()
		return agent.Server.GetStats().QueueCount == 0
	})
	return agent.Drain()
}

func TestNamedQueueInterpretsBreadcrumbs(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client, id := queuetest.ConnectNamed(t, agent.Options.SocketPath), model.TraceID{1}
	client.WriteFrame(0,
		encodeLine("S %s 0000000000000007 00000000000000aa 2 2:00000000000000aa:0000000000000009:%s", id, client.Propagation["token"]),
		encodeLine("C %s 0000000000000003 00000000000000bb 3", id),
		encodeLine("C %s malformed", model.TraceID{2}))
	records := agent.Drain()
	require.Equal(t, []model.Event{
		{TraceID: id, Kind: model.EventVisitStart, VisitID: 7, Visit: model.Visit{CallID: 9, Caller: model.HashHostName("host")}},
		{TraceID: id, Kind: model.EventCall, Call: model.Call{ID: 3, SpanID: [8]byte{7: 0xbb}}},
	}, records.Events)
	require.Equal(t, []model.TraceID{{2}}, records.DroppedIDs)
	require.Empty(t, records.Drops)
}

func TestFrameIsReadOnlyOnceEveryByteIsVisible(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	client, random := queuetest.ConnectNamed(t, agent.Start().Options.SocketPath), rand.New(rand.NewPCG(1, 2))
	for index := range 400 { // Several laps of the ring.
		expected := generateSpan(1, uint32(index), 4+random.IntN(1000))
		torn := client.EncodeFrame(0, encodeSpan(expected))
		torn[random.IntN(len(torn))] ^= byte(1 + random.IntN(255))
		require.True(t, client.WriteBytes(0, torn))
		require.Len(t, agent.Drain().Spans, index)
		require.True(t, client.WriteFrame(0, encodeSpan(expected)))
		if index%50 == 0 {
			agent.Stop()
			agent.Start()
		}
		require.Equal(t, expected, agent.Drain().Spans[index].Encoded)
	}
	require.Empty(t, agent.Drain().Drops)
}

func TestFrameOfAnEarlierLapIsNotReadAgain(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	client := queuetest.ConnectNamed(t, agent.Start().Options.SocketPath)
	const frameBytes = 64 // It divides the capacity, so each frame ends where an old one starts.
	frameCount := 2 * int(client.ReadUint32(12)) / frameBytes
	for index := range frameCount {
		require.True(t, client.WriteFrame(0, encodeSpan(make([]byte, frameBytes-34))))
		require.Len(t, agent.Drain().Spans, index+1)
	}
}

func TestNamedQueueLastsUntilItsFIFOIsReleased(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	queueID := client.QueueID
	client.WriteFrame(0, encodeStart(1), encodeStart(2))
	agent.Drain()
	agent.Stop()
	client.WriteFrame(queuetest.LaneIndex, encodeStart(3), encodeStart(4))
	client.WriteFrame(0, encodeEnd(1), encodeEnd(3))
	require.Len(t, agent.Start().Drain().Events, 6)
	require.NoError(t, client.Conn.Close())
	client.Reconnect()
	require.Equal(t, queueID, client.QueueID)

	agent.Stop()
	client.Close()
	records := waitForQueueDeletion(t, agent.Start())
	require.ElementsMatch(t, []model.Event{
		{TraceID: model.TraceID{2}, Kind: model.EventVisitAbort, VisitID: 2},
		{TraceID: model.TraceID{4}, Kind: model.EventVisitAbort, VisitID: 4},
	}, records.FilterEvents(model.EventVisitAbort))
	require.Empty(t, records.Drops)
	require.NoFileExists(t, client.File.Name())
	require.NoFileExists(t, client.FIFO.Name())
}

func TestNamedQueueIsBesideASocketOnTmpfs(t *testing.T) {
	if !filesystem.IsOnTmpfs("/dev/shm") {
		t.Skip("/dev/shm is not a tmpfs")
	}
	t.Setenv("TMPDIR", "/dev/shm")
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	require.Equal(t, "agent.sock.queues", filepath.Dir(client.Path))
	for path, expected := range map[string]os.FileMode{filepath.Dir(client.File.Name()): 0o711, client.File.Name(): 0o666, client.FIFO.Name(): 0o666} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode().Perm(), path)
	}
	agent.Stop()
	client.WriteFrame(0, encodeStart(1))
	require.Len(t, agent.Start().Drain().Events, 1)
}

func TestNamedQueueReportsLossAndBacklogOfUnknownTraces(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	client.WriteWord(queuetest.LossSinceOffset, uint32(time.Now().Add(-time.Minute).UnixMilli()))
	client.WriteWord(queuetest.LossCountOffset, 3)
	client.WriteWord(queuetest.BacklogSinceOffset, uint32(time.Now().Add(-time.Hour).UnixMilli()))
	agent.Drain()
	records := agent.Drain()
	require.Len(t, records.Drops, 1)
	require.GreaterOrEqual(t, records.Drops[0], time.Minute)
	require.GreaterOrEqual(t, records.BacklogAge, time.Hour)
	require.EqualValues(t, 3, client.ReadUint32(queuetest.ReportedLossCountOffset))
	client.Close()
	require.GreaterOrEqual(t, slices.Max(waitForQueueDeletion(t, agent).Drops), time.Hour)
}

func TestTornWordHoldsTheDrainBack(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	client := queuetest.ConnectNamed(t, agent.Options.SocketPath)
	_, err := client.File.WriteAt([]byte{1}, queuetest.LossCountOffset)
	require.NoError(t, err)
	records := agent.Drain()
	require.True(t, records.BacklogAge > 0 || len(records.Drops) > 0)
}

func TestWaitingClientHoldsTheDrainBackAndItsExitIsLoss(t *testing.T) {
	for _, marks := range [][]byte{{1}, {1, 0}} {
		agent := queuetest.NewAgent(t, "host").Start()
		agent.Drain()
		fifo, err := os.OpenFile(agent.Options.SocketPath+".waiting", os.O_RDWR, 0)
		require.NoError(t, err)
		_, err = fifo.Write(marks)
		require.NoError(t, err)
		require.Positive(t, agent.Drain().BacklogAge)
		require.NoError(t, fifo.Close())
		testutil.WaitUntil(t, "no client waits", func() bool { return agent.Drain().BacklogAge == 0 })
		require.Len(t, agent.Drain().Drops, 2-len(marks))
	}
}

func TestNamedClientThatNeverOpensItsQueueIsNoLoss(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	queuetest.ConnectNamed(t, agent.Options.SocketPath).Close()
	require.Empty(t, waitForQueueDeletion(t, agent).Drops)
}

func TestNamedClientSendsTriggerID(t *testing.T) {
	agent, received := queuetest.NewAgent(t, "host"), make(chan model.TriggerRequest, 1)
	agent.Options.OnTriggers = func(producer *shmqueue.Producer, requests []model.TriggerRequest) {
		received <- requests[0]
		queuetest.AnswerTriggers(model.OutcomeAcceptedUnstored)(producer, requests)
	}
	client, id := queuetest.ConnectNamed(t, agent.Start().Options.SocketPath), model.TraceID{1}
	requestID := binary.LittleEndian.AppendUint64(nil, 7)
	_, err := client.Conn.Write(slices.Concat([]byte{4}, requestID, []byte{7: 9}, id[:], []byte("\x04slow")))
	require.NoError(t, err)
	require.Equal(t, model.TriggerRequest{RequestID: 7, ID: 9, TraceID: id, Name: "slow", Service: "s"}, <-received)
	require.Equal(t, append(requestID, 8), client.ReadBytes(9))
}

// crashingSink panics at its first event.
type crashingSink struct{ queuetest.Records }

func (*crashingSink) AddEvent(*model.Event) { panic("crash") }

func TestStartSurvivesACrashDuringItsDelivery(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	queuetest.ConnectNamed(t, agent.Options.SocketPath).WriteFrame(0, encodeStart(1))
	require.Panics(t, func() { agent.DrainTo(new(crashingSink)) })
	agent.Stop()
	require.Len(t, agent.Start().Drain().Events, 1)
}
