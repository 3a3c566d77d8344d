package collect_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/settings"
)

func TestEdgeRequestNeedsEarlierHistoryOnlyOfEdgeHosts(t *testing.T) {
	edgeService := string(otlp.GetServiceName(&otlp.Source{})) // That of every simulated span.
	for name, test := range map[string]struct {
		services  []string
		evictedAt time.Duration
		expected  string
	}{
		"other service before the request": {[]string{"back"}, 10 * time.Second, "complete with 1 spans"},
		"other service during the request": {[]string{"back"}, 31 * time.Second, "incomplete with 1 spans, b history_expired"},
		"edge service":                     {[]string{"back", edgeService}, 10 * time.Second, "incomplete with 1 spans, b history_expired"},
		"unknown services":                 {nil, 10 * time.Second, "incomplete with 1 spans, b history_expired"},
	} {
		t.Run(name, func(t *testing.T) {
			s, declared := newFixedSchedule(t, model.InputLibrary), settings.NewDefault()
			declared.EdgeServices, s.b.ServiceNames, s.root.isKilled = []string{edgeService}, test.services, true
			s.engine.SetSettings(declared)
			s.publishRegistry()
			s.addVisit(s.a, s.addCall(simulatedCall{caller: s.root, isUnrecorded: true}, s.a), 30*time.Second, 31*time.Second)
			s.scheduleAt(test.evictedAt, s.b.evictFingerprints)
			s.runUntil(32 * time.Second)
			s.trigger("a")
			s.requireTrace(5*time.Second, test.expected)
		})
	}
}

func TestRecordShortlyBeforeTheTimeoutListsOnlyItsHost(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		s := newFixedSchedule(t, model.InputStock)
		s.hasClientSpans = true
		s.addCall(simulatedCall{caller: s.root, sentAt: requestStart}, s.b)
		s.scheduleAt(37*time.Second, func() { s.b.addSpan(s.id, requestStart, simulatedSpan{id: 3, parent: 2, kind: otlp.SpanKindServer}) })
		s.triggerAfterRequest()
		var statuses []string
		s.onChange = func(*committedTrace) {
			if s.manifest.Status != model.StatusCollecting {
				statuses = append(statuses, s.String())
			}
			if hasElection && s.manifest.Status == model.StatusIncomplete {
				s.scheduleAt(s.now, s.electLeader) // It discards the trigger of the next round.
			}
		}
		s.runFor(40 * time.Second)
		require.Equal(t, []string{"incomplete with 3 spans, b still_running"}, statuses[:1])
		s.requireTrace(15*time.Second, "complete with 3 spans")
	}
}

func TestMessageAwaitsTheFirstExportToANewBuffer(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, 11 * time.Minute} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.d.Roles, s.root.isKilled = model.RoleUnlinked, true
		s.d.loseBuffer()
		root := s.addVisit(s.a, nil, start, start+time.Second)
		s.addVisit(s.b, s.addCall(simulatedCall{caller: root, sentAt: start, isMessage: true}, s.b), start, start+time.Second)
		s.runUntil(start + 2*time.Second)
		s.trigger("a")
		s.requireTrace(5*time.Second, "collecting with 2 spans")
		s.requireTrace(2*time.Second, "complete with 2 spans")
	}
}

func TestMessageAwaitsTheFirstExportToAnyHost(t *testing.T) {
	s := newFixedSchedule(t, model.InputLibrary)
	s.callHost(s.b, simulatedCall{isMessage: true})
	s.triggerAfterRequest()
	s.requireTrace(5*time.Second, "collecting with 2 spans")
	s.requireTrace(2*time.Second, "complete with 2 spans")
}

func TestHostThatFallsSilentInTheExportWaitOfAMessageIsListed(t *testing.T) {
	for _, isMessage := range []bool{true, false} {
		s := newFixedSchedule(t, model.InputLibrary)
		s.callHost(s.b, simulatedCall{isMessage: isMessage})
		s.triggerAfterRequest()
		s.runUntil(5 * time.Second)
		s.d.setConnected(false)
		if isMessage {
			s.requireTrace(20*time.Second, "incomplete with 2 spans, d unreachable")
			s.d.setConnected(true)
		}
		s.requireTrace(20*time.Second, "complete with 2 spans")
	}
}
