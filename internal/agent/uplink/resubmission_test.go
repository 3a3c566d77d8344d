package uplink

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/wire"
)

func TestResubmissionHasTheIDOfItsFirstAttempt(t *testing.T) {
	for _, senderID := range []model.TriggerID{0, 7} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.SubmitTriggers(make(outcomeChannel, 1), []model.TriggerRequest{{ID: senderID, TraceID: model.TraceID{1}, Name: "slow"}})
			first := receiveMessage(t, f.a, wire.TypeTriggerRequest, wire.DecodeTriggerRequest)
			require.NotZero(t, first.ID)
			require.Equal(t, cmp.Or(senderID, first.ID), first.ID)
			f.a.send(wire.AppendTriggerResult(nil, &model.TriggerResult{RequestID: first.RequestID, Outcome: model.OutcomeUnknown}))
			require.Equal(t, first.ID, receiveMessage(t, f.a, wire.TypeTriggerRequest, wire.DecodeTriggerRequest).ID)
		})
	}
}
