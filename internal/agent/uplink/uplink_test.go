package uplink

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestOneConnectionPerNode(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		if err := f.CheckReady(); err != nil || len(f.a.inbox[wire.TypeHello]) != 1 || len(f.b.inbox[wire.TypeHello]) != 1 {
			t.Errorf("expected one hello at each node, actual %d and %d; readiness: %v", len(f.a.inbox[wire.TypeHello]), len(f.b.inbox[wire.TypeHello]), err)
		}
		f.a.claimShard(0)
		if time.Sleep(time.Millisecond); f.CheckReady() == nil {
			t.Error("ready without a leader")
		}
	})
}

func TestOverlappingHeartbeatsDoNotShortenTheRoundTrip(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for step := range 100 {
			f.accessBuffer(func(b *fakeBuffer) { b.status = model.HostStatus{PinCount: 1, PinPressure: float64(step % 2)} })
			time.Sleep(30 * time.Millisecond)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if actual := f.findConnectionLocked("b").roundTrip; actual != f.b.roundTrip {
			t.Errorf("expected a round trip of %v, actual %v", f.b.roundTrip, actual)
		}
	})
}

func TestTriggerOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		script   func(*testing.T, *fixture)
		expected model.Outcome
	}{
		"accepted":  {func(t *testing.T, f *fixture) { f.a.answerTrigger(t, model.OutcomeAccepted) }, model.OutcomeAccepted},
		"no answer": {func(*testing.T, *fixture) {}, model.OutcomeUnknown},
		"refused after not leader": {func(t *testing.T, f *fixture) {
			f.a.answerTrigger(t, model.OutcomeNotLeader)
			f.a.answerTrigger(t, model.OutcomeOverloaded)
		}, model.OutcomeOverloaded},
		"refused after unknown": {func(t *testing.T, f *fixture) {
			f.a.answerTrigger(t, model.OutcomeUnknown)
			f.a.answerTrigger(t, model.OutcomeStorageFull)
		}, model.OutcomeUnknown},
		"refused after a lost connection": {func(t *testing.T, f *fixture) {
			<-f.a.inbox[wire.TypeTriggerRequest]
			f.a.conn.Load().Close()
			f.a.answerTrigger(t, model.OutcomeOverloaded)
		}, model.OutcomeUnknown},
		"accepted by a leader with a higher term": {func(t *testing.T, f *fixture) {
			f.b.claimShard(2)
			time.Sleep(time.Millisecond)
			f.a.answerTrigger(t, model.OutcomeOverloaded)
			f.b.answerTrigger(t, model.OutcomeAccepted)
		}, model.OutcomeAccepted},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				start, outcomes := time.Now(), f.startTrigger("slow")
				test.script(t, f)
				if actual := <-outcomes; actual != test.expected || time.Since(start) >= 10*time.Second {
					t.Errorf("expected %s, actual %s after %s", test.expected, actual, time.Since(start))
				}
				if f.GetStatus().PendingTriggerCount != 0 || f.fake.provisionalCount != 0 {
					t.Errorf("%d provisional pins remain, status %+v", f.fake.provisionalCount, f.GetStatus())
				}
			})
		})
	}
}

// resultLog is a Requester that records all results.
type resultLog struct{ results []model.TriggerResult }

func (l *resultLog) SendResults(results []model.TriggerResult) {
	l.results = append(l.results, results...)
}

func TestStormDoesNotDisplaceARareTrigger(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		storm, requests := new(resultLog), make([]model.TriggerRequest, f.options.TriggerBytes/triggerBytes)
		for index := range requests {
			requests[index] = model.TriggerRequest{TraceID: model.TraceID{1}, RequestID: uint64(index), Name: "storm"}
		}
		f.SubmitTriggers(storm, requests)
		if pendingCount := f.GetStatus().PendingTriggerCount; pendingCount < len(requests)*3/4 || pendingCount+len(storm.results) != len(requests) {
			t.Errorf("%d of %d triggers are pending and %d are answered", pendingCount, len(requests), len(storm.results))
		}
		if actual := <-f.startTrigger("storm"); actual != model.OutcomeOverloaded {
			t.Errorf("expected a refusal, actual %s", actual)
		}
		if len(f.startTrigger("rare")) > 0 {
			t.Error("the rare trigger was not queued")
		}
		time.Sleep(11 * time.Second)
		f.accessBuffer(func(*fakeBuffer) {
			slices.SortFunc(storm.results, func(a, b model.TriggerResult) int { return int(a.RequestID) - int(b.RequestID) })
			if !slices.EqualFunc(storm.results, requests, func(a model.TriggerResult, b model.TriggerRequest) bool { return a.RequestID == b.RequestID }) {
				t.Errorf("expected one result for each of %d requests, actual %d", len(requests), len(storm.results))
			}
			if table := &f.triggers; table.usedBytes != 0 || len(table.chunks) != 0 {
				t.Errorf("an empty table has used_bytes=%d and %d chunks", table.usedBytes, len(table.chunks))
			}
		})
	})
}

func TestDistinctNamesCountTowardTriggerBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		maxCount := f.options.TriggerBytes / originBytes
		for index := range maxCount + 1 {
			f.startTrigger(fmt.Sprint("name", index))
		}
		if actual := f.GetStatus().PendingTriggerCount; actual > maxCount {
			t.Errorf("expected at most %d pending triggers, actual %d", maxCount, actual)
		}
	})
}

func TestStaleResultDoesNotAnswerTheNextTriggerOfItsSlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first := f.startTrigger("slow")
		request := receiveMessage(t, f.a, wire.TypeTriggerRequest, wire.DecodeTriggerRequest)
		acceptance := wire.AppendTriggerResult(nil, &model.TriggerResult{RequestID: request.RequestID, Outcome: model.OutcomeAccepted})
		f.a.send(acceptance)
		<-first
		second := f.startTrigger("slow")
		f.a.send(wire.AppendTriggerResult(acceptance, &model.TriggerResult{RequestID: chunkTriggers, Outcome: model.OutcomeAccepted}))
		f.a.answerTrigger(t, model.OutcomeOverloaded)
		if actual := <-second; actual != model.OutcomeOverloaded {
			t.Errorf("expected a refusal, actual %s", actual)
		}
	})
}

func TestSilentPartitionHealsWithinASecond(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for duration := 6 * time.Second; duration < 20*time.Second; duration += 1300 * time.Millisecond {
			f.a.isSilent.Store(true)
			if time.Sleep(duration); f.CheckReady() == nil {
				t.Fatalf("still ready after %s of silence", duration)
			}
			f.a.isSilent.Store(false)
			if time.Sleep(time.Second); f.CheckReady() != nil {
				t.Fatalf("not ready 1 s after a partition of %s: %v", duration, f.CheckReady())
			}
		}
	})
}

func TestAnswersReturnToTheSenderAndUpdatesGoToTheLeader(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// A frame that closely follows a keepalive makes the connection busy, which postpones the timer. Heartbeats have a random phase.
		f.mutex.Lock()
		nextHeartbeat := f.nextHeartbeat
		f.mutex.Unlock()
		time.Sleep(time.Until(nextHeartbeat) + wire.HeartbeatInterval/2)
		id, release := model.TraceID{7}, model.Release{TraceID: model.TraceID{8}, Final: true}
		frame := wire.AppendPinRequest(wire.AppendRelease(nil, &release), &model.PinRequest{TraceID: id, Credit: 100})
		f.b.send(frame)
		if report := receiveMessage(t, f.b, wire.TypeReport, wire.DecodeReport); report.TraceID != id || len(report.Data) != 100 {
			t.Errorf("unexpected answer %+v", report)
		}
		<-f.b.inbox[wire.TypeHello]
		start := time.Now()
		f.accessBuffer(func(buffer *fakeBuffer) {
			if !slices.Equal(buffer.releases, []model.Release{release}) {
				t.Errorf("unexpected releases %+v", buffer.releases)
			}
			buffer.updates, buffer.services, buffer.status.PinPressure = []model.Report{{TraceID: id, Version: 2}}, []string{"shop"}, 0.5
		})
		update := receiveMessage(t, f.a, wire.TypeReport, wire.DecodeReport)
		hello := receiveMessage(t, f.b, wire.TypeHello, wire.DecodeHello)
		for pressure := 0.0; pressure != 0.5; {
			pressure = receiveMessage(t, f.b, wire.TypeHeartbeat, wire.DecodeHeartbeat).PinPressure
		}
		if update.Version != 2 || len(hello.Services) != 1 || time.Since(start) > activeInterval {
			t.Errorf("update %+v and hello %+v after %s", update, hello, time.Since(start))
		}
	})
}

func TestStalledCoordinatorBoundsQueuedBytes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const requestCount, credit = 400, 500_000
		var frame []byte
		for index := range requestCount {
			frame = wire.AppendPinRequest(frame, &model.PinRequest{TraceID: model.TraceID{byte(index % 2)}, Credit: credit, Fetch: index%2 == 1})
		}
		f.a.isSilent.Store(true)
		f.a.send(frame)
		time.Sleep(time.Second)
		f.accessBuffer(func(buffer *fakeBuffer) {
			if queuedBytes := f.routes[0].leader.connection.conn.GetQueuedBytes(); queuedBytes > f.options.BacklogBytes || buffer.status.PinCount < requestCount/2 {
				t.Errorf("%d bytes are queued and %d pins are made", queuedBytes, buffer.status.PinCount)
			}
		})
		f.a.isSilent.Store(false)
		for range requestCount {
			if report := receiveMessage(t, f.a, wire.TypeReport, wire.DecodeReport); report.TraceID[0] == 1 && len(report.Data) != credit {
				t.Fatalf("a fetch returned %d bytes, expected %d", len(report.Data), credit)
			}
		}
	})
}

func TestInvalidMessageClosesOnlyItsConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		<-f.b.inbox[wire.TypeHello]
		for _, message := range [][]byte{
			{byte(wire.TypePinRequest), 1, 0, 0, 0, 0},
			wire.AppendRouting(nil, &wire.Routing{ClusterID: "other", ShardCount: 1}),
			wire.AppendRouting(nil, &wire.Routing{ClusterID: "cluster", ShardCount: 1, Targets: []wire.Target{{Leading: []wire.Leadership{{Shard: 1}}}}}),
		} {
			f.b.send(message)
			receiveMessage(t, f.b, wire.TypeHello, wire.DecodeHello)
		}
		if err := f.CheckReady(); err != nil || len(f.a.inbox[wire.TypeHello]) != 1 {
			t.Errorf("the connection to the leader was disturbed: %v", err)
		}
	})
}

func TestAgentWithAnEarlierClockExceedsTheKnownGeneration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		known := uint64(time.Now().Add(time.Hour).UnixNano())
		for len(f.a.inbox[wire.TypeHello]) > 0 {
			<-f.a.inbox[wire.TypeHello]
		}
		f.a.send(wire.AppendClose(nil, &wire.Close{Generation: known}))
		if hello := receiveMessage(t, f.a, wire.TypeHello, wire.DecodeHello); hello.Generation <= known {
			t.Errorf("generation is %d, expected more than %d", hello.Generation, known)
		}
	})
}

func TestRankingSpreadsHostsAndStartsWithEveryZone(t *testing.T) {
	var nodes []wire.Coordinator
	for index := range 12 {
		nodes = append(nodes, wire.Coordinator{Name: fmt.Sprint(index%3, "-", index), Zone: fmt.Sprint(index % 3)})
	}
	hostCounts := map[string]int{}
	for index := range 1200 {
		ranking := rankCoordinators(fmt.Sprint("host-", index), slices.Concat(nodes, nodes))
		if zones := (map[byte]bool{ranking[0][0]: true, ranking[1][0]: true, ranking[2][0]: true}); len(ranking) != 12 || len(zones) != 3 {
			t.Fatalf("ranking is %q, expected 12 nodes that start with 3 zones", ranking)
		}
		hostCounts[ranking[0]]++
	}
	for _, node := range nodes {
		if actual := hostCounts[node.Name]; actual < 70 || actual > 130 {
			t.Errorf("node %s is first for %d hosts, expected about 100", node.Name, actual)
		}
	}
}
