package shmqueue_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

const producerSocketVariable = "SHMQUEUE_TEST_PRODUCER_SOCKET"

func TestMain(m *testing.M) {
	if socketPath := os.Getenv(producerSocketVariable); socketPath != "" {
		for p := newProducer(socketPath, 64<<20); p.Flush(context.Background()) == nil; {
			p.writeSpans(1, 1, 9000)
		}
	}
	goleak.VerifyTestMain(m)
}

// producer writes spans whose content is a function of the trace and of their sequence number in it.
type producer struct {
	*shmqueue.Client
	scope     shmqueue.Scope
	sequences [256]uint32
}

func newProducer(socketPath string, backlogBytes int64) *producer {
	return newProducerOfVersion(0, socketPath, backlogBytes)
}

func newProducerOfVersion(socketVersion uint8, socketPath string, backlogBytes int64) *producer {
	client := shmqueue.NewClient(shmqueue.WithSocketVersion(shmqueue.ClientOptions{
		SocketPath: socketPath, Service: "checkout", Resource: []byte("resource"), SubqueueCount: 4, MaxBacklogBytes: backlogBytes, OnError: func(error) {},
	}, socketVersion))
	return &producer{Client: client, scope: client.RegisterScope([]byte("scope"))}
}

func startProducer(t testing.TB, agent *queuetest.Agent, backlogBytes int64) *producer {
	return connectProducer(t, agent, newProducer(agent.Options.SocketPath, backlogBytes))
}

// startProducerWithoutLane returns a producer of socket version 4, whose backlogs and drops concern all traces.
func startProducerWithoutLane(t testing.TB, agent *queuetest.Agent, backlogBytes int64) *producer {
	return connectProducer(t, agent, newProducerOfVersion(4, agent.Options.SocketPath, backlogBytes))
}

func connectProducer(t testing.TB, agent *queuetest.Agent, p *producer) *producer {
	t.Cleanup(func() { _ = p.Close(t.Context()) })
	if agent.Server != nil {
		require.NoError(t, p.WaitUntilConnected(t.Context()))
	}
	return p
}

func generateSpan(trace byte, sequence uint32, spanBytes int) []byte {
	seed := [32]byte{4: trace}
	binary.LittleEndian.PutUint32(seed[:], sequence)
	span := make([]byte, spanBytes)
	_, _ = rand.NewChaCha8(seed).Read(span)
	binary.LittleEndian.PutUint32(span, uint32(spanBytes))
	return span
}

func (p *producer) writeSpans(trace byte, spanCount, spanBytes int) {
	for range spanCount {
		p.WriteSpan(&p.scope, model.TraceID{trace}, generateSpan(trace, p.sequences[trace], spanBytes))
		p.sequences[trace]++
	}
}

// checkSpans fails unless each trace's spans are an unaltered prefix of what its producer wrote.
func checkSpans(t *testing.T, records *queuetest.Records, expectedCount int) {
	t.Helper()
	if len(records.Spans) != expectedCount {
		t.Fatalf("expected %d spans, actual %d", expectedCount, len(records.Spans))
	}
	var sequences [256]uint32
	for _, span := range records.Spans {
		trace := span.TraceID[0]
		if !bytes.Equal(span.Encoded, generateSpan(trace, sequences[trace], len(span.Encoded))) {
			t.Fatalf("span %d of trace %d is altered, repeated or out of order", sequences[trace], trace)
		}
		if string(span.Source.Resource) != "resource" || string(span.Source.Scope) != "scope" {
			t.Fatalf("unexpected source %q", span.Source)
		}
		sequences[trace]++
	}
}

func listQueueFiles(t *testing.T, agent *queuetest.Agent) []string {
	paths, err := filepath.Glob(filepath.Join(agent.Options.Directory, "*"))
	require.NoError(t, err)
	return paths
}

func TestInterruptedDrainsServeEveryQueueAndReportTheirLag(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	busy, quiet := startProducer(t, agent, 0), startProducer(t, agent, 0)
	agent.Drain()
	writtenAt, records := time.Now(), new(queuetest.Records)
	quiet.writeSpans(2, 1, 100)
	isQuietSpan := func(span queuetest.Span) bool { return span.TraceID[0] == 2 }
	for drainCount := 0; !slices.ContainsFunc(records.Spans, isQuietSpan); drainCount++ {
		require.Less(t, drainCount, 4)
		busy.writeSpans(1, 5, 10_000) // More than one drain takes.
		records.MaxSpanCount = len(records.Spans) + 1
		if minAge, age := time.Since(writtenAt), agent.Server.Drain(records); !slices.ContainsFunc(records.Spans, isQuietSpan) {
			require.GreaterOrEqual(t, age, minAge)
		}
	}
	records.MaxSpanCount = 0
	require.Zero(t, agent.Server.Drain(records))
	checkSpans(t, records, int(busy.sequences[1])+1)
}

func TestConcurrentWritersLoseNothingAcrossAgentRestarts(t *testing.T) {
	const writerCount, spanCount = 16, 2000
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducer(t, agent, 64<<20)
	var group sync.WaitGroup
	for trace := range byte(writerCount) {
		group.Go(func() {
			for batch := range spanCount / 20 {
				p.writeSpans(trace+1, 20, 16+7*batch)
				time.Sleep(time.Millisecond)
			}
		})
	}
	for step := 1; step < 8; step++ {
		agent.WaitForSpans(step * writerCount * spanCount / 8)
		agent.Stop()
		agent.Start()
	}
	group.Wait()
	checkSpans(t, agent.WaitForSpans(writerCount*spanCount), writerCount*spanCount)
	if actual := agent.Server.GetStats(); actual.QueueCount != 1 || actual.InvalidRecordCount != 0 {
		t.Fatalf("expected one queue and no invalid record, actual %+v", actual)
	}
}

func TestRecordsOutliveProducerWhileAgentIsDown(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducer(t, agent, 0)
	agent.Stop()
	p.writeSpans(1, 100, 200)
	require.NoError(t, p.Close(t.Context()))
	records := agent.Start().Drain()
	checkSpans(t, records, 100)
	if len(records.Drops) > 0 {
		t.Fatalf("expected no loss, actual %v", records.Drops)
	}
	testutil.WaitUntil(t, "the queue file is deleted", func() bool {
		agent.Drain()
		return len(listQueueFiles(t, agent)) == 0
	})
}

func TestAgentStartsAfterProducer(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	p := startProducer(t, agent, 64<<20)
	for trace := range byte(8) {
		p.writeSpans(trace+1, 9, 300)
		p.writeSpans(trace+1, 1, 100_000)
	}
	checkSpans(t, agent.Start().WaitForSpans(80), 80)
	if p.GetHost() != model.HashHostName("host") {
		t.Fatalf("unexpected host key %x", p.GetHost())
	}
}

func TestSpansLargerThanQueue(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	p := startProducer(t, agent.Start(), 64<<20)
	sizes := []int{16<<10 - 19, 16<<10 - 18, 16<<10 - 17, 32<<10 - 18, 1 << 20, 100, shmqueue.MaxSpanBytes}
	for _, spanBytes := range sizes {
		p.writeSpans(1, 1, spanBytes)
	}
	p.writeSpans(1, 1, shmqueue.MaxSpanBytes+1)
	checkSpans(t, agent.WaitForSpans(len(sizes)), len(sizes))
	if actual := p.GetDroppedCount(); actual != 1 {
		t.Fatalf("expected 1 dropped span, actual %d", actual)
	}
}

func TestSpanOverAgentLimitMarksOnlyItsTrace(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.MaxSpanBytes = 20_000
	p := startProducer(t, agent.Start(), 0)
	p.writeSpans(1, 1, 70_000)
	p.writeSpans(2, 1, 20_000)
	records := agent.Drain()
	checkSpans(t, records, 1)
	require.Equal(t, []model.TraceID{{1}}, records.DroppedIDs)
	require.Empty(t, records.Drops)
}

func TestLargeSpansOfAllSubqueuesNeedMemoryForTwo(t *testing.T) {
	const traceCount = 16
	agent := queuetest.NewAgent(t, "host")
	// A drain may read the start of one span before the end of the previous one.
	agent.Options.MaxSpanBytes, agent.Options.Memory = 3<<20, queuetest.Memory{IsFull: true}
	p := startProducer(t, agent.Start(), 64<<20)
	for trace := range byte(traceCount) {
		p.writeSpans(1+trace, 1, 1<<20)
	}
	checkSpans(t, agent.WaitForSpans(traceCount), traceCount)
}

func TestFullQueueDropsCountsAndRecovers(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducerWithoutLane(t, agent, 0)
	p.writeSpans(1, 1000, 1000)
	droppedCount := int(p.GetDroppedCount())
	checkSpans(t, agent.Drain(), 1000-droppedCount)
	p.writeSpans(2, 10, 1000)
	records := agent.Drain()
	checkSpans(t, records, 1010-droppedCount)
	if droppedCount == 0 || len(records.Drops) != 1 {
		t.Fatalf("expected drops and one report, actual dropped_count=%d reports=%v", droppedCount, records.Drops)
	}
}

func TestBacklogIsReportedUntilItEndsAndIsNoLoss(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducerWithoutLane(t, agent, 64<<20)
	p.writeSpans(1, 2000, 1000)
	for records := agent.Drain(); len(records.Spans) < 2000; records = agent.Drain() {
		require.Positive(t, records.BacklogAge, "a drain returned %d of 2000 written spans", len(records.Spans))
		time.Sleep(time.Millisecond)
	}
	testutil.WaitUntil(t, "the backlog has ended", func() bool { return agent.Drain().BacklogAge == 0 })
	require.Empty(t, agent.Drain().Drops)
}

func TestBacklogAgeIsThatOfItsOldestRecord(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	p := startProducerWithoutLane(t, agent.Start(), 64<<20)
	p.writeSpans(1, 500, 1000)
	firstWrittenAt := time.Now()
	p.writeSpans(1, 500, 1000)
	hasPassedFirst := false
	for spanCount := 0; spanCount < 1000; time.Sleep(time.Millisecond) {
		minAge, records := time.Since(firstWrittenAt), agent.Drain()
		if spanCount = len(records.Spans); spanCount < 500 {
			require.GreaterOrEqual(t, records.BacklogAge, minAge, "span_count=%d", spanCount)
		}
		hasPassedFirst = hasPassedFirst || records.BacklogAge > 0 && records.BacklogAge < minAge
	}
	require.True(t, hasPassedFirst, "the age was always that of a record that had left the backlog")
}

func TestBacklogOfExitedProducerIsLoss(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducerWithoutLane(t, agent, 64<<20)
	p.writeSpans(1, 2000, 1000)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Error(t, p.Close(ctx))
	testutil.WaitUntil(t, "the loss is reported", func() bool {
		records := agent.Drain()
		require.True(t, records.BacklogAge > 0 || len(records.Drops) > 0)
		return len(records.Drops) > 0
	})
}

func TestHandoverKeepsPartlyReadSpan(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 64 << 10
	p := startProducer(t, agent.Start(), 64<<20)
	p.writeSpans(1, 1, 1<<20)
	for len(agent.Drain().Spans) == 0 {
		server := agent.Server
		agent.Stop()
		agent.Options.Handover = server.GetHandover()
		agent.Start()
		time.Sleep(20 * time.Millisecond) // The producer reconnects and publishes further fragments.
	}
	checkSpans(t, agent.Drain(), 1)
	require.Empty(t, agent.Drain().Drops)
}

func TestLostOrRolledBackDirectoryIsReported(t *testing.T) {
	for _, rolledBack := range []bool{false, true} {
		t.Run(fmt.Sprint("rolled_back=", rolledBack), func(t *testing.T) {
			agent := queuetest.NewAgent(t, "host").Start()
			directory := agent.Options.Directory
			p := startProducer(t, agent, 0)
			require.NoError(t, os.CopyFS(directory+".old", os.DirFS(directory)))
			agent.Stop()
			p.writeSpans(1, 10, 100)
			writtenAt := time.Now()
			testutil.WaitUntil(t, "the producer disconnects", func() bool { return !p.IsConnected() })
			require.NoError(t, os.RemoveAll(directory))
			if rolledBack {
				require.NoError(t, os.Rename(directory+".old", directory))
			}
			agent.Start()
			require.NoError(t, p.WaitUntilConnected(t.Context()))
			p.writeSpans(2, 5, 100)
			minAge, records := time.Since(writtenAt), agent.Drain()
			checkSpans(t, records, 5)
			if len(records.Drops) == 0 || slices.Max(records.Drops) < minAge {
				t.Fatalf("expected a loss interval of at least %v, actual %v", minAge, records.Drops)
			}
			require.Zero(t, records.OverflowCount+agent.Drain().OverflowCount)
		})
	}
}

func TestKilledProducerLeavesOnlyWholeRecords(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	process := exec.CommandContext(t.Context(), os.Args[0])
	process.Env = append(os.Environ(), producerSocketVariable+"="+agent.Options.SocketPath)
	require.NoError(t, process.Start())
	agent.WaitForSpans(500)
	require.NoError(t, process.Process.Kill())
	_ = process.Wait()
	testutil.WaitUntil(t, "the queue file is deleted", func() bool {
		agent.Drain()
		return len(listQueueFiles(t, agent)) == 0
	})
	records := agent.Drain()
	checkSpans(t, records, len(records.Spans))
	if actual := agent.Server.GetStats(); actual != (shmqueue.Stats{}) {
		t.Fatalf("expected no queue and no invalid record, actual %+v", actual)
	}
}

func TestCorruptQueueAffectsNoOtherProducer(t *testing.T) {
	const firstHeadOffset = 128
	writeHead := func(head uint64) func(*os.File) error {
		return func(file *os.File) error {
			_, err := file.WriteAt(binary.LittleEndian.AppendUint64(nil, head), firstHeadOffset)
			return err
		}
	}
	for name, corrupt := range map[string]func(*os.File) error{
		"truncated file":       func(file *os.File) error { return file.Truncate(0) },
		"head beyond capacity": writeHead(1 << 40),
		"head inside a record": writeHead(2),
	} {
		t.Run(name, func(t *testing.T) {
			agent := queuetest.NewAgent(t, "host").Start()
			first := startProducer(t, agent, 0)
			agent.Stop()
			require.NoError(t, first.Close(t.Context()))
			file, err := os.OpenFile(listQueueFiles(t, agent)[0], os.O_RDWR, 0)
			require.NoError(t, err)
			defer file.Close()
			second := startProducer(t, agent.Start(), 0)
			require.NoError(t, corrupt(file))
			second.writeSpans(1, 10, 100)
			records := agent.Drain()
			checkSpans(t, records, 10)
			if len(records.Drops) != 1 || agent.Server.GetStats().QueueCount != 1 {
				t.Fatalf("expected one loss report and one queue, actual %v and %+v", records.Drops, agent.Server.GetStats())
			}
		})
	}
}

func TestScopesBeyondSourceTable(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	p := startProducer(t, agent, 64<<20)
	for index := range 400 {
		name := fmt.Appendf(nil, "%0100d", index)
		p.WriteSpan(new(p.RegisterScope(name)), model.TraceID{1}, name)
		agent.Drain()
	}
	for _, span := range agent.WaitForSpans(400).Spans {
		if !bytes.Equal(span.Source.Scope, span.Encoded) || string(span.Source.Resource) != "resource" {
			t.Fatalf("expected scope %s, actual source %q", span.Encoded, span.Source)
		}
	}
}

func TestLateProducersShareTheExtension(t *testing.T) {
	const budgetBytes, extensionBytes = 8 << 20, 8 << 20
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes, agent.Options.ExtensionBytes = budgetBytes, extensionBytes
	agent.Start()
	for index := range 64 {
		previousBytes := agent.Server.GetStats().QueueBytes
		startProducer(t, agent, 0)
		if index < 30 {
			require.Greater(t, agent.Server.GetStats().QueueBytes-previousBytes, int64(extensionBytes/33), "index=%d", index)
		}
	}
	require.LessOrEqual(t, agent.Server.GetStats().QueueBytes, int64(budgetBytes+extensionBytes))
}

func TestProducersShareBudget(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 8 << 20
	agent.Start()
	for trace := range byte(16) {
		startProducer(t, agent, 0).writeSpans(trace+1, 10, 100)
	}
	checkSpans(t, agent.Drain(), 160)
	if actual := agent.Server.GetStats(); actual.QueueCount != 16 || actual.QueueBytes > agent.Options.BudgetBytes {
		t.Fatalf("expected 16 queues inside the budget, actual %+v", actual)
	}
}

func TestWakeupIsSentOncePerDrain(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	var wakeupCount atomic.Int32
	agent.Options.OnWakeup = func() { wakeupCount.Add(1) }
	p := startProducer(t, agent.Start(), 0)
	checkWakeups := func(expected int32) {
		t.Helper()
		// The second trigger follows any wake-up on the socket.
		require.NoError(t, <-submitTrigger(p, "first"))
		require.NoError(t, <-submitTrigger(p, "second"))
		if actual := wakeupCount.Swap(0); actual != expected {
			t.Fatalf("expected %d wakeups, actual %d", expected, actual)
		}
	}
	checkWakeups(1) // For the connection.
	agent.Drain()
	p.writeSpans(1, 10, 1000)
	checkWakeups(0)
	for range 2 {
		p.writeSpans(1, 200, 1000)
		checkWakeups(1)
		agent.Drain()
	}
}

func TestListenRefusesSocketInUse(t *testing.T) {
	if _, err := shmqueue.Listen(queuetest.NewAgent(t, "host").Start().Options); err == nil {
		t.Fatal("expected an error")
	}
}

func TestProducerBeyondBudgetWaitsAndIsReported(t *testing.T) {
	agent := queuetest.NewAgent(t, "host")
	agent.Options.BudgetBytes = 100 << 10
	first, second := startProducer(t, agent.Start(), 0), newProducer(agent.Options.SocketPath, 1<<20)
	defer second.Close(t.Context())
	second.writeSpans(1, 10, 100)
	testutil.WaitUntil(t, "possible loss is reported", func() bool { return len(agent.Drain().Drops) > 0 })
	if actual := agent.Server.GetStats(); actual.QueueBytes > agent.Options.BudgetBytes || !agent.Server.HasUnattachedProducer() {
		t.Fatalf("expected a waiting producer and queues inside the budget, actual %+v", actual)
	}
	require.NoError(t, first.Close(t.Context()))
	checkSpans(t, agent.WaitForSpans(10), 10)
}

func TestRecordsBeforeFirstConnectionAreNeverHidden(t *testing.T) {
	for round := range 20 {
		agent, isAgentDown := queuetest.NewAgent(t, "host").Start(), round%2 == 0
		if isAgentDown {
			agent.Stop()
		}
		p := newProducer(agent.Options.SocketPath, 1<<20)
		p.writeSpans(1, 1, 100)
		if isAgentDown {
			agent.Start()
		}
		if isUnattached, records := agent.Server.HasUnattachedProducer(), agent.Drain(); !isUnattached && len(records.Spans)+len(records.Drops) == 0 {
			t.Errorf("round %d: the agent saw neither the span nor possible loss", round)
		}
		require.NoError(t, p.WaitUntilConnected(t.Context()))
		if agent.Server.HasUnattachedProducer() {
			t.Errorf("round %d: a connected producer counts as unattached", round)
		}
		require.NoError(t, p.Close(t.Context()))
	}
}

func TestProducerThatNeverConnectedIsReportedAsLoss(t *testing.T) {
	agent := queuetest.NewAgent(t, "host").Start()
	agent.Stop()
	p := newProducer(agent.Options.SocketPath, 1<<20)
	p.writeSpans(1, 1, 100)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if p.Close(ctx) == nil || len(agent.Start().Drain().Drops) != 1 {
		t.Fatal("expected an error from Close and one loss report")
	}
}
