package sdk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/testutil"
)

// A transport that reports only its connections does not say which headers it sent on them.
func TestRequestThatACustomTransportSendsTwiceExpectsTwoCallees(t *testing.T) {
	isControl, r := testutil.StartKnownIssue(t), startTrackedRequest(t)
	for range 2 {
		if isControl {
			r.injectAttempt(r.ctx)
		}
		r.call.RecordConnection(nil, nil)
	}
	r.call.Finish(nil)
	r.span.End()
	require.Len(t, r.agent.WaitForVisits().GetCalls(), 2, testutil.KnownIssue)
}
