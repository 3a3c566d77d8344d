package manifest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Each condition of Exception.AppliesTo decides at least one case alone.
func TestExceptionAppliesToAPeriodThatItsProofDoesNotCover(t *testing.T) {
	newSilence := func(acknowledgedAt, readUntil, verifiedUntil time.Duration) Exception {
		return Exception{Proof: Proof{acknowledgedAt, readUntil, verifiedUntil}, To: MaxTime}
	}
	newLoss := func(to time.Duration, scope Scope) Exception {
		loss := NewLoss("a", model.ReasonSpansDropped, 0, to)
		loss.Scope = scope
		return loss
	}
	for name, test := range map[string]struct {
		facts            Facts
		exception        Exception
		expectedIsListed bool
	}{
		"loss before the period":              {Facts{}, newLoss(9, ScopeAll), false},
		"loss until the start":                {Facts{}, newLoss(10, ScopeAll), true},
		"silent since before the end":         {Facts{}, newSilence(30, 30, 19), true},
		"silent since the end":                {Facts{}, newSilence(30, 20, 20), false},
		"input not read":                      {Facts{}, newSilence(30, 19, 20), true},
		"trigger not acknowledged":            {Facts{}, newSilence(29, 29, 25), true},
		"silent in the wait for a consumer":   {Facts{HasMessage: true, ExportWait: 20}, newSilence(39, 39, 39), true},
		"silent after the wait":               {Facts{HasMessage: true, ExportWait: 20}, newSilence(40, 40, 20), false},
		"edge host before an edge request":    {Facts{IsEdgeRequest: true}, newLoss(15, ScopeAll), true},
		"other host before an edge request":   {Facts{IsEdgeRequest: true}, newLoss(15, ScopeInterior), false},
		"other host during another request":   {Facts{}, newLoss(15, ScopeInterior), true},
		"expired host":                        {Facts{}, newLoss(15, ScopeGap), false},
		"overwrite by a host with full proof": {Facts{}, Exception{Proof: FullProof, To: MaxTime, Scope: ScopeOverwrite}, true},
	} {
		t.Run(name, func(t *testing.T) {
			test.facts.Start, test.facts.End, test.facts.TriggeredAt = 10, 20, 30
			stored := Manifest{Facts: test.facts, Exceptions: []Exception{test.exception}}
			require.Equal(t, test.expectedIsListed, stored.ComputeStatus() == model.StatusIncomplete)
			missing := stored.ListMissing()
			require.Equal(t, test.expectedIsListed, len(missing) == 1 && !missing[0].Confirmed)
		})
	}
}

func TestMissingListsAHostOncePerReason(t *testing.T) {
	gap := Missing{Host: "a", Reason: model.ReasonUnreachable, Confirmed: true}
	stored := Manifest{Facts: Facts{End: 1}, Gaps: []Missing{gap}, Exceptions: []Exception{
		{Host: "a", Reason: model.ReasonUnreachable}, {Host: "a", Reason: model.ReasonSpansDropped, Scope: ScopeGap}, {Host: "a", Reason: model.ReasonSpansDropped},
	}}
	require.Equal(t, []Missing{gap, {Host: "a", Reason: model.ReasonSpansDropped, Cause: CauseUnverified}}, stored.ListMissing())
}
