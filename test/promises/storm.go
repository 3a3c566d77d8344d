package main

import (
	"context"
	"crypto/rand"
	"net/http"
	"net/url"
	"sync"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"github.com/dalmora-pay/retrace/sdk"
)

const (
	stormName     = "storm"
	stormInterval = 10 * time.Millisecond
)

// storm triggers traces of one span through the Go library. It keeps only the IDs of those that were accepted.
type storm struct {
	*client
	// sending ends once every trigger has its answer.
	sending sync.WaitGroup

	mutex       sync.Mutex
	outcome     stormEvent
	acceptedIDs []sdk.TraceID
}

func (c *client) startStorm() *storm {
	s := &storm{client: c}
	if c.stormPerSecond == 0 {
		return s
	}
	s.sending.Go(func() {
		var providers []*sdk.Provider
		for _, target := range c.libraryAgents {
			providers = append(providers, connectLibrary(target.socketPath, stormName))
		}
		var answers sync.WaitGroup
		for sentCount := 0; len(providers) > 0 && c.getElapsed() < c.duration; time.Sleep(stormInterval) {
			for dueCount := int(c.getElapsed().Seconds() * float64(c.stormPerSecond)); sentCount < dueCount; sentCount++ {
				answers.Add(1)
				s.sendTrace(providers[sentCount%len(providers)], answers.Done)
			}
		}
		answers.Wait()
		for _, provider := range providers {
			_ = provider.Shutdown(context.Background()) // Every trigger has its answer.
		}
	})
	return s
}

func (s *storm) sendTrace(provider *sdk.Provider, onAnswer func()) {
	var id sdk.TraceID
	rand.Read(id[:])
	recording, now := provider.StartRootVisit(id), s.getUnixNano()
	recording.WriteSpan(encodeMessage(&tracepb.Span{TraceId: id[:], SpanId: id[:8], Name: stormName, StartTimeUnixNano: now, EndTimeUnixNano: now}))
	recording.End()
	provider.SubmitTriggerWithResult(id, stormName, 0, func(_ sdk.TraceID, _ uint64, result sdk.TriggerResult, err error) {
		defer onAnswer()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err != nil {
			s.outcome.FailedCount++
			return
		}
		if s.acceptedIDs = append(s.acceptedIDs, id); !result.Stored {
			s.outcome.UnstoredCount++
		}
	})
}

// recordOutcome searches until every accepted trace has a status, or the drain has ended.
func (s *storm) recordOutcome(ctx context.Context) {
	for ; s.stormPerSecond > 0; time.Sleep(maxPollInterval) {
		search, results := s.listTraces(ctx, s.coordinatorURLs[0], url.Values{"trigger": {stormName}})
		resultsByID := map[string]searchResult{}
		for _, result := range results {
			resultsByID[result.TraceID] = result
		}
		outcome := s.outcome
		outcome.AcceptedCount = len(s.acceptedIDs)
		for _, id := range s.acceptedIDs {
			switch result, isFound := resultsByID[id.String()]; {
			case !isFound:
				outcome.AbsentIDs = append(outcome.AbsentIDs, id.String())
			case result.TraceStatus == "collecting":
				outcome.UnfinishedIDs = append(outcome.UnfinishedIDs, id.String())
			case result.SpanCount == 0 && result.Gap == gapNone:
				outcome.EmptyIDs = append(outcome.EmptyIDs, id.String())
			}
		}
		if search.Status == http.StatusOK && len(outcome.AbsentIDs)+len(outcome.UnfinishedIDs) == 0 || s.isPastDrain() {
			s.record.appendEvent(event{Storm: &outcome})
			return
		}
	}
}
