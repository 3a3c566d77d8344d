package collector

import (
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/coordinator/admission"
	"github.com/dalmora-pay/retrace/internal/coordinator/hub"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRefusalAppliesOnlyToValidRequestsOfTheSameSessionNameAndService(t *testing.T) {
	session := new(hub.Session)
	storm := model.TriggerRequest{TraceID: model.TraceID{1}, Name: "storm", Service: "ledger"}
	for _, test := range []struct {
		name     string
		outcome  model.Outcome
		session  *hub.Session
		request  model.TriggerRequest
		expected bool
	}{
		{"other trace", model.OutcomeOverloaded, session, model.TriggerRequest{TraceID: model.TraceID{2}, Name: "storm", Service: "ledger"}, true},
		{"other name", model.OutcomeOverloaded, session, model.TriggerRequest{TraceID: model.TraceID{2}, Name: "rare", Service: "ledger"}, false},
		{"other service", model.OutcomeOverloaded, session, model.TriggerRequest{TraceID: model.TraceID{2}, Name: "storm", Service: "gateway"}, false},
		{"other session", model.OutcomeOverloaded, new(hub.Session), storm, false},
		{"zero trace ID", model.OutcomeOverloaded, session, model.TriggerRequest{Name: "storm", Service: "ledger"}, false},
		{"after an invalid request", model.OutcomeInvalid, session, storm, false},
	} {
		var batch refusalBatch
		batch.addResult(session, &storm, test.outcome)
		if actual := batch.matchesRequest(test.session, &test.request); actual != test.expected {
			t.Errorf("%s: matchesRequest is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestRefusalBatchAnswersAndCountsEachRequestAndThenEnds(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		leaderSocket, agentSocket := net.Pipe()
		leader, agent := wire.NewConn(leaderSocket, wire.ConnOptions{}), wire.NewConn(agentSocket, wire.ConnOptions{})
		defer leader.Close()
		defer agent.Close()
		session, metrics := &hub.Session{Channel: wire.Channel{Conn: leader}}, NewMetrics(prometheus.NewRegistry())
		request := model.TriggerRequest{TraceID: model.TraceID{1}, Name: "storm"}
		var batch refusalBatch
		var expectedFrame []byte
		for request.RequestID = range uint64(3) {
			batch.addResult(session, &request, model.OutcomeOverloaded)
			expectedFrame = wire.AppendTriggerResult(expectedFrame, &model.TriggerResult{RequestID: request.RequestID, Outcome: model.OutcomeOverloaded})
		}
		batch.sendResults(&Options{Metrics: metrics})

		if actual, err := agent.ReadFrame(nil); err != nil || !slices.Equal(actual, expectedFrame) {
			t.Errorf("frame is %x with error %v, expected %x", actual, err, expectedFrame)
		}
		if actual, expected := metrics.ListTriggerCounts(), []model.TriggerCounts{{Name: "storm", Refused: 3}}; !slices.Equal(actual, expected) {
			t.Errorf("trigger counts are %+v, expected %+v", actual, expected)
		}
		if batch.matchesRequest(session, &request) {
			t.Error("the refusal still applies after sendResults")
		}
	})
}

func TestRefusalsKeepTheNodesTickLong(t *testing.T) {
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		options := &Options{Metrics: NewMetrics(prometheus.NewRegistry()), Clock: new(pacing.Clock)}
		for range 10 {
			options.Clock.GetTick()
			countRefusals(options, "storm", model.OutcomeOverloaded, 1000)
			time.Sleep(100 * time.Millisecond)
		}
		if actual := options.Clock.GetTick(); actual < 20*time.Millisecond {
			t.Errorf("tick is %v at 10,000 refusals/s, expected at least 20ms", actual)
		}
	})
}

func TestEveryRequestOfARefusalBatchCountsTowardsAGrant(t *testing.T) {
	leaderSocket, agentSocket := net.Pipe()
	leader := wire.NewConn(leaderSocket, wire.ConnOptions{})
	defer leader.Close()
	defer agentSocket.Close()
	session := &hub.Session{Channel: wire.Channel{Conn: leader}}
	in := newIntake(&Options{
		Metrics: NewMetrics(prometheus.NewRegistry()), Throughput: admission.NewThroughput(time.Now()), LeaderCount: new(atomic.Int64), GetSettings: settings.NewDefault,
	}, nil)
	for range 1000 {
		in.refusals.addResult(session, &model.TriggerRequest{TraceID: model.TraceID{1}, Name: "storm"}, model.OutcomeOverloaded)
	}
	in.sendRefusalsLocked()
	in.controller.SetBacklog(time.Minute, admission.Backlog{})
	if actual := in.controller.GetGrants(); len(actual) != 1 || actual[0].Name != "storm" {
		t.Errorf("grants are %+v, expected one for the name storm", actual)
	}
}
