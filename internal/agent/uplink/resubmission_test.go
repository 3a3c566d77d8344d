package uplink

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestResubmissionHasTheAgeOfItsFirstAttempt(t *testing.T) {
	for _, priorAge := range []time.Duration{0, 2 * time.Second} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			startedAt := time.Now()
			f.SubmitTriggers(make(outcomeChannel, 1), []model.TriggerRequest{{TraceID: model.TraceID{1}, Name: "slow", Age: priorAge}})
			first := receiveMessage(t, f.a, wire.TypeTriggerRequest, wire.DecodeTriggerRequest)
			require.Equal(t, priorAge, first.Age.Truncate(time.Millisecond))
			time.Sleep(time.Second)
			f.a.send(wire.AppendTriggerResult(nil, &model.TriggerResult{RequestID: first.RequestID, Outcome: model.OutcomeUnknown}))
			second := receiveMessage(t, f.a, wire.TypeTriggerRequest, wire.DecodeTriggerRequest)
			require.GreaterOrEqual(t, second.Age, priorAge+time.Second-time.Millisecond)
			require.LessOrEqual(t, second.Age, priorAge+time.Since(startedAt))
		})
	}
}
