package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

// The attributes of an internal span need not describe the destination of its injection.
func TestDeclarationDoesNotHideTheCalleeOfAnInternalSpan(t *testing.T) {
	for _, address := range []string{"api.partner.example", "ledger"} {
		f, calls := newFixture(), []model.Call{{ID: 1, SpanID: [8]byte{7: 2}, Flags: model.CallMessage}}
		f.deliverReport("a", model.Report{Visits: rootVisits, Calls: calls},
			newSpan(1, 0, kindServer), newSpan(2, 1, kindInternal, otlptest.NewAttribute("server.address", address)))
		require.Equal(t, "a call_unresolved span=2", f.formatMissing(), address)
	}
}

func TestDeclarationCoversTheCallOfAnInternalSpan(t *testing.T) {
	address := otlptest.NewAttribute("server.address", "api.partner.example")
	span := newSpan(2, 1, kindInternal, address)
	if isControl := testutil.StartKnownIssue(t); isControl {
		span = newSpan(2, 1, kindClient, address)
	}
	f, calls := newFixture(), []model.Call{{ID: 1, SpanID: [8]byte{7: 2}, Flags: model.CallMessage}}
	f.deliverReport("a", model.Report{Visits: rootVisits, Calls: calls}, newSpan(1, 0, kindServer), span)
	require.Empty(t, f.formatMissing(), testutil.KnownIssue)
}
