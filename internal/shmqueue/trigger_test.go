package shmqueue_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func submitTrigger(p *producer, name string) <-chan error {
	result := make(chan error, 1)
	p.SubmitTrigger(model.TraceID{1}, name, 0, func(_ model.TraceID, _ uint64, err error) { result <- err })
	return result
}

func checkResult(t *testing.T, result <-chan error, expected error) {
	t.Helper()
	if actual := <-result; !errors.Is(actual, expected) {
		t.Fatalf("expected %v, actual %v", expected, actual)
	}
}

func TestTriggerOutcomes(t *testing.T) {
	for outcome, expected := range map[model.Outcome]error{
		model.OutcomeAccepted:    nil,
		model.OutcomeOverloaded:  shmqueue.ErrOverloaded,
		model.OutcomeStorageFull: shmqueue.ErrStorageFull,
		model.OutcomeMuted:       shmqueue.ErrMuted,
		model.OutcomeLimited:     shmqueue.ErrLimited,
		model.OutcomeInvalid:     shmqueue.ErrInvalidTrigger,
		model.OutcomeUnknown:     shmqueue.ErrUnavailable,
	} {
		agent := queuetest.NewAgent(t, "host")
		agent.Options.OnTriggers = queuetest.AnswerTriggers(outcome)
		p := startProducer(t, agent.Start(), 0)
		checkResult(t, submitTrigger(p, "slow"), expected)
		checkResult(t, submitTrigger(p, strings.Repeat("x", 300)), shmqueue.ErrInvalidTrigger)
		require.NoError(t, p.Close(t.Context()))
		checkResult(t, submitTrigger(p, "slow"), shmqueue.ErrClosed)
	}
}

func TestResultSaysWhetherSpansAreStored(t *testing.T) {
	for _, outcome := range []model.Outcome{model.OutcomeAccepted, model.OutcomeAcceptedUnstored} {
		agent, results := queuetest.NewAgent(t, "host"), make(chan shmqueue.TriggerResult, 1)
		agent.Options.OnTriggers = queuetest.AnswerTriggers(outcome)
		var callback shmqueue.TriggerResultCallback = func(_ model.TraceID, _ uint64, result shmqueue.TriggerResult, err error) {
			assert.NoError(t, err)
			results <- result
		}
		startProducer(t, agent.Start(), 0).SubmitTriggerTo(model.TraceID{1}, "slow", 0, callback)
		require.Equal(t, outcome == model.OutcomeAccepted, (<-results).Stored)
		startProducerWithoutLane(t, agent, 0).SubmitTriggerTo(model.TraceID{1}, "slow", 0, callback)
		require.True(t, (<-results).Stored, "socket version 4 knows only model.OutcomeAccepted")
	}
}

func TestUnansweredTriggerIsResentAfterRestart(t *testing.T) {
	// The first agent may have recorded the trigger, so a refusal by the second does not mean "not recorded".
	for outcome, expected := range map[model.Outcome]error{model.OutcomeAccepted: nil, model.OutcomeOverloaded: shmqueue.ErrUnavailable} {
		agent := queuetest.NewAgent(t, "host")
		received := make(chan model.TriggerRequest, 1)
		agent.Options.OnTriggers = func(_ *shmqueue.Producer, requests []model.TriggerRequest) { received <- requests[0] }
		result := submitTrigger(startProducer(t, agent.Start(), 0), "slow")
		if actual := <-received; actual.ID == 0 || actual != (model.TriggerRequest{ID: actual.ID, TraceID: model.TraceID{1}, Name: "slow", Service: "checkout"}) {
			t.Fatalf("unexpected request %+v", actual)
		}
		agent.Stop()
		agent.Options.OnTriggers = queuetest.AnswerTriggers(outcome)
		agent.Start()
		checkResult(t, result, expected)
	}
}

func TestTriggersWithoutAgentAreBoundedAndTimeOut(t *testing.T) {
	socketPath := queuetest.NewAgent(t, "host").Options.SocketPath
	testutil.RunWithFakeClock(t, func(t *testing.T) {
		p := newProducer(socketPath, 0)
		const triggerCount = 300_000
		var refusedCount, unavailableCount atomic.Int32
		for range triggerCount {
			p.SubmitTrigger(model.TraceID{1}, "slow", 0, func(_ model.TraceID, _ uint64, err error) {
				if errors.Is(err, shmqueue.ErrOverloaded) {
					refusedCount.Add(1)
				} else if errors.Is(err, shmqueue.ErrUnavailable) {
					unavailableCount.Add(1)
				}
			})
		}
		time.Sleep(10 * time.Second)
		if refused, unavailable := refusedCount.Load(), unavailableCount.Load(); refused == 0 || unavailable == 0 || refused+unavailable != triggerCount {
			t.Errorf("expected %d results of both kinds, actual refused=%d unavailable=%d", triggerCount, refused, unavailable)
		}
		pending := submitTrigger(p, "slow")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.NoError(t, p.Close(ctx))
		checkResult(t, pending, shmqueue.ErrUnavailable)
	})
}

func TestConcurrentTriggersEndExactlyOnce(t *testing.T) {
	const writerCount, triggerCount = 8, 10_000
	p := startProducer(t, queuetest.NewAgent(t, "host").Start(), 0)
	acceptedCounts := make([]atomic.Int32, writerCount*triggerCount)
	var group sync.WaitGroup
	for writer := range uint64(writerCount) {
		group.Go(func() {
			for index := range uint64(triggerCount) {
				p.SubmitTrigger(model.TraceID{1}, "slow", writer*triggerCount+index, func(_ model.TraceID, token uint64, err error) {
					if err == nil {
						acceptedCounts[token].Add(1)
					}
				})
			}
		})
	}
	group.Wait()
	require.NoError(t, p.Close(t.Context()))
	for token := range acceptedCounts {
		if actual := acceptedCounts[token].Load(); actual != 1 {
			t.Fatalf("trigger %d was accepted %d times", token, actual)
		}
	}
}
