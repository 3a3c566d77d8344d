package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/model"
)

const validTrigger = `{"trace_id": "AB", "name": "slow"}`

func newTestHandler(guard *Guard, outcome model.Outcome) http.Handler {
	mux := http.NewServeMux()
	RegisterTriggers(mux, guard, func(context.Context, model.TriggerRequest) model.Outcome { return outcome }, nil)
	RegisterMonitoring(mux, guard, prometheus.NewRegistry(), func() error { return errors.New("catching up") })
	RegisterFallback(mux)
	return guard.NewServer(mux).Handler
}

// serveRequest sends a request line such as "GET /healthz".
func serveRequest(handler http.Handler, requestLine, body string, header http.Header) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(requestLine, " ")
	request, response := httptest.NewRequest(method, "http://127.0.0.1"+path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header = header
	handler.ServeHTTP(response, request)
	return response
}

func TestResponses(t *testing.T) {
	const trigger = "POST /api/v1/triggers"
	for _, test := range []struct {
		requestLine, body string
		outcome           model.Outcome
		expectedStatus    int
		expectedText      string
	}{
		{trigger, validTrigger, model.OutcomeAccepted, 202, `"000000000000000000000000000000ab"`},
		{trigger, validTrigger, model.OutcomeAccepted, 202, `"stored":true`},
		{trigger, validTrigger, model.OutcomeAcceptedUnstored, 202, `"status":"accepted","stored":false`},
		{trigger, `{"trace_id": "1", "name": "slow", "trigger_id": "xyz"}`, model.OutcomeAccepted, 400, "1 to 16 hexadecimal digits"},
		{trigger, validTrigger, model.OutcomeOverloaded, 429, `"code":"overloaded"`},
		{trigger, validTrigger, model.OutcomeStorageFull, 429, `"code":"storage_full"`},
		{trigger, validTrigger, model.OutcomeNotLeader, 503, `"code":"unavailable"`},
		{trigger, `{"trace_id": "0", "name": "slow"}`, model.OutcomeAccepted, 400, "must not be zero"},
		{trigger, `{"trace_id": "1"}`, model.OutcomeAccepted, 400, "trigger name"},
		{trigger, validTrigger + "x", model.OutcomeAccepted, 400, "decode JSON"},
		{trigger, validTrigger + strings.Repeat(" ", 5000), model.OutcomeAccepted, 400, "at most 4096 bytes"},
		{"GET /api/v1/triggers", "", 0, 405, `"code":"method_not_allowed"`},
		{"GET /api/v1/absent", "", 0, 404, `"code":"not_found"`},
		{"GET /readyz", "", 0, 503, "catching up"},
	} {
		actual := serveRequest(newTestHandler(&Guard{}, test.outcome), test.requestLine, test.body, nil)
		if actual.Code != test.expectedStatus || !strings.Contains(actual.Body.String(), test.expectedText) {
			t.Errorf("%s gave %d %s, expected %d with %s", test.requestLine, actual.Code, actual.Body, test.expectedStatus, test.expectedText)
		}
		if hasHeader := actual.Header().Get("Retry-After") != ""; hasHeader != (actual.Code == http.StatusTooManyRequests) {
			t.Errorf("status %d has Retry-After: %t", actual.Code, hasHeader)
		}
	}
}

func TestTokenScopes(t *testing.T) {
	directory := t.TempDir()
	for _, scope := range []Scope{ScopeRead, ScopeTrigger, ScopeAdmin} {
		content := "previous-token-for-" + scope + "\r\ncurrent-token-for-" + scope + "\r\n"
		if err := os.WriteFile(GetTokenPath(directory, scope), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	guard, err := NewGuard(GuardOptions{Address: "127.0.0.1:1", CredentialsDirectory: directory})
	if err != nil {
		t.Fatal(err)
	}
	for scope, expected := range map[string][4]int{
		"unknown": {200, 401, 401, 401}, "read": {200, 200, 403, 403}, "trigger": {200, 200, 202, 403}, "admin": {200, 200, 202, 200},
	} {
		var actual [4]int
		for index, requestLine := range []string{"GET /healthz", "GET /metrics", "POST /api/v1/triggers", "GET /debug/pprof/"} {
			header := http.Header{"Authorization": {"bearer current-token-for-" + scope}}
			actual[index] = serveRequest(newTestHandler(guard, model.OutcomeAccepted), requestLine, validTrigger, header).Code
		}
		if actual != expected {
			t.Errorf("token of scope %s gave %v, expected %v", scope, actual, expected)
		}
	}
}

func TestListenerPolicy(t *testing.T) {
	credentials := t.TempDir()
	if err := CreateToken(ScopeTrigger, credentials); err != nil {
		t.Fatal(err)
	}
	for options, expected := range map[GuardOptions]string{
		{Address: "localhost:1"}:                           "open",
		{Address: ":1"}:                                    "refused",
		{Address: ":1", Insecure: true}:                    "open",
		{Address: ":1", CredentialsDirectory: t.TempDir()}: "refused",

		{Address: ":1", CredentialsDirectory: credentials, TrustLoopback: true}:          "token",
		{Address: "localhost:1", CredentialsDirectory: credentials, TrustLoopback: true}: "open",
		{Address: "localhost:1", CredentialsDirectory: credentials}:                      "token",
	} {
		actual := "open"
		if guard, err := NewGuard(options); err != nil {
			actual = "refused"
		} else if guard.Authorize(ScopeTrigger, "Bearer ", "", "") != nil {
			actual = "token"
		}
		if actual != expected {
			t.Errorf("%+v is %s, expected %s", options, actual, expected)
		}
	}
}

func TestCrossOriginTriggerIsRejected(t *testing.T) {
	header := http.Header{"Sec-Fetch-Site": {"cross-site"}}
	actual := serveRequest(newTestHandler(&Guard{}, model.OutcomeAccepted), "POST /api/v1/triggers", validTrigger, header)
	if actual.Code != http.StatusForbidden {
		t.Fatalf("status is %d, expected 403", actual.Code)
	}
}
