package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
)

func TestNestedCallIsALowerLayerOnlyIfItsPortFits(t *testing.T) {
	for _, test := range []struct {
		outerURL, innerURL string
		isLowerLayer       bool
	}{
		{"http://ledger/pay", "http://ledger/pay", true},
		{"http://ledger/pay", "http://ledger:8080/pay", true},
		{"https://ledger:443/pay", "https://ledger/pay", true},
		{"http://ledger:8080/pay", "http://ledger:9090/token", false},
		{"http://ledger:8080/pay", "https://ledger/token", false},
		{"http://ledger/pay", "https://ledger/token", false},
	} {
		f := newFixture()
		f.deliverReport("a", model.Report{Flags: model.ReportHintSpans}, newSpan(1, 0, kindServer),
			newSpan(2, 1, kindClient, otlptest.NewAttribute("url.full", test.outerURL)), newSpan(3, 2, kindClient, otlptest.NewAttribute("url.full", test.innerURL)))
		f.deliverReport("b", model.Report{Flags: model.ReportHintSpans}, newSpan(4, 3, kindServer))
		require.Equal(t, test.isLowerLayer, f.formatMissing() == "", test)
	}
}
