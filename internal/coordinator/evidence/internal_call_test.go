package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestDeclarationCoversTheCallOfAnInternalSpan(t *testing.T) {
	for address, expected := range map[string]string{"api.partner.example": "", "ledger": "a call_unresolved span=2"} {
		f, calls := newFixture(), []model.Call{{ID: 1, SpanID: [8]byte{7: 2}, Flags: model.CallMessage}}
		f.deliverReport("a", model.Report{Visits: rootVisits, Calls: calls},
			newSpan(1, 0, kindServer), newSpan(2, 1, kindInternal, otlptest.NewAttribute("server.address", address)))
		require.Equal(t, expected, f.formatMissing(), address)
	}
}
