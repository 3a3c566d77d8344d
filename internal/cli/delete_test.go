package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDeleteRefusesAFilterThatItWouldIgnore(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		t.Errorf("expected no request, actual %s", request.URL)
		_, _ = io.WriteString(response, "{}")
	}))
	defer server.Close()
	for arguments, expected := range map[string]string{
		"--service a --has-error=false":                      "--has-error=false",
		"4bf92f3577b34da6a3ce929d0e0e4736 --has-error=false": "--has-error=false",
		"--service a --service b":                            "repeated",
		"--trigger a --trigger b":                            "repeated",
		"--to 72h --to 1h":                                   "repeated",
		"--service a --max-duration 0s":                      "--max-duration",
		"--service a --to 0001-01-01T00:00:00Z":              "--to",
		"--attribute customer.id=":                           "has no value",
	} {
		var stderr strings.Builder
		assert.NotZero(t, Run(t.Context(), "", strings.Fields("delete --yes --url "+server.URL+" "+arguments), io.Discard, &stderr), arguments)
		assert.Contains(t, stderr.String(), expected, arguments)
	}
}
