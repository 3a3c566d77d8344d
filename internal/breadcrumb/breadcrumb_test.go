package breadcrumb

import (
	"strings"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

const exactValue = "1:00f067aa0ba902b7:0000000000000007:00000000000000ab"

func TestFindHost(t *testing.T) {
	for traceState, expected := range map[string]model.HostKey{
		"":                          0,
		"retrace=":                  0,
		"myretrace=web-1":           0,
		"retrace=web-1":             model.HashHostName("web-1"),
		"a=1, retrace=web-1 ,b=2":   model.HashHostName("web-1"),
		"a=1,retrace=" + exactValue: 0xab,
	} {
		if actual := FindHost([]byte(traceState)); actual != expected {
			t.Errorf("FindHost(%q): expected %x, actual %x", traceState, expected, actual)
		}
	}
}

func FuzzParseExact(f *testing.F) {
	f.Add(exactValue)
	f.Add(strings.Replace(exactValue, "1", "2", 1))
	f.Fuzz(func(t *testing.T, value string) {
		if exact, ok := ParseExact([]byte(value)); ok && !strings.EqualFold(exact.String(), value) {
			t.Fatalf("expected %q, actual %q", value, exact)
		}
	})
}
