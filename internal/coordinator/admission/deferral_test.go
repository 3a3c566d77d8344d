package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestEachDeferredDecisionNeedsATokenThatMayBeLeft(t *testing.T) {
	limiter, now := NewLimiter(func() {}), time.Now()
	limiter.SetLimits(now, map[string]float64{"capped": 0.6}, 3) // The bucket holds 3 tokens, and this node's share is 1.
	require.Equal(t, model.OutcomeAccepted, limiter.Admit(now, "capped", acceptTrigger))
	require.Equal(t, model.OutcomeLimited, limiter.Admit(now, "capped", acceptTrigger))
	first, second := limiter.DeferDecision("capped"), limiter.DeferDecision("capped")
	require.Nil(t, limiter.DeferDecision("capped"))
	first()
	require.NotNil(t, limiter.DeferDecision("capped"))
	second()
	limiter.AddPeerAdmissions(now, map[string]int{"capped": 2})
	require.Nil(t, limiter.DeferDecision("capped"))
	require.Nil(t, limiter.DeferDecision("other"))
}
