package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestWebUIAppliesEverySearchParameter(t *testing.T) {
	tab, backend := startParallelBrowser(t), newFakeBackend()
	baseURL, startTime := startServer(t, backend, ""), time.Now().Truncate(time.Second)
	for parameters, checkResult := range map[string]func(*model.Query){
		"range=1h": func(query *model.Query) {
			require.WithinRange(t, query.From.Add(time.Hour), startTime, time.Now().Add(time.Second))
		},
		"from=2027-01-08T10:00:00Z&to=2027-01-08T11:00:00Z": func(query *model.Query) {
			require.Equal(t, "2027-01-08T10:00:00Z", query.From.UTC().Format(time.RFC3339))
			require.Equal(t, time.Hour, query.To.Sub(query.From))
		},
		"confirmed_loss=true":  func(query *model.Query) { require.Equal(t, new(true), query.ConfirmedLoss) },
		"confirmed_loss=false": func(query *model.Query) { require.Equal(t, new(false), query.ConfirmedLoss) },
		"trigger=a&trigger=b": func(query *model.Query) {
			require.ElementsMatch(t, []string{"a", "b"}, query.Terms.ListValues(model.TermTrigger))
		},
	} {
		tab.OpenURL(baseURL + "/?" + parameters)
		tab.WaitForText(".trace-link", "checkout")
		checkResult(backend.lastQuery.Load())
		// The form must hold the same search.
		tab.SetValue("[name=limit]", "7")
		tab.ClickElement(".filters button")
		tab.WaitUntil(`location.search.includes('limit=7') && document.querySelector('.trace-link') !== null`)
		checkResult(backend.lastQuery.Load())
	}
}

func TestWebUIRejectsInvalidSearchParameters(t *testing.T) {
	tab := startParallelBrowser(t)
	baseURL := startServer(t, newFakeBackend(), "")
	for parameters, expected := range map[string]string{
		"range=yesterday": "range=yesterday", "range=5m&from=2027-01-08T10:00:00Z": "range=5m", "servce=web": "unknown parameter",
		"status=unverified&confirmed_loss=true": "confirmed_loss", "status=unverified&status=complete": "status", "range=1m&range=5m": "range",
	} {
		tab.OpenURL(baseURL + "/?" + parameters)
		tab.WaitForText(".notice.error", "The search is not valid")
		tab.WaitForText(".notice.error", expected)
	}
}

func TestWebUIExplainsEmptyOperationSearch(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy := startOverrideProxy(t, newFakeBackend())
	proxy.setJSON("/api/v1/traces", map[string]any{"traces": []any{}})
	tab.OpenURL(proxy.url + "/?service=web&operation=SELECT")
	tab.WaitForText(".empty", "only entry spans")
}

func TestWebUISaysThatASearchTimedOut(t *testing.T) {
	tab := startParallelBrowser(t)
	proxy := startOverrideProxy(t, newFakeBackend())
	proxy.setJSON("/api/v1/traces", map[string]any{"traces": []any{}, "timed_out": true, "covered_from": time.Now(), "next_page_token": "token"})
	tab.OpenURL(proxy.url)
	tab.WaitForText(".notice.warning", "It has read the traces since")
	tab.WaitForText(".next-page", "Next page")
}
