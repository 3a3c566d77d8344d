package httpapi

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// limitedLog fails with ENOSPC after remainingLineCount writes.
type limitedLog struct{ remainingLineCount int }

func (l *limitedLog) Write(line []byte) (int, error) {
	if l.remainingLineCount == 0 {
		return 0, syscall.ENOSPC
	}
	l.remainingLineCount--
	return len(line), nil
}

func TestRequestWithoutAuditLineIsRefused(t *testing.T) {
	for _, testCase := range []struct {
		scope                     Scope
		lineCount, expectedStatus int
	}{
		{ScopeRead, 0, http.StatusServiceUnavailable}, {ScopeRead, 1, http.StatusOK},
		{ScopeAdmin, 0, http.StatusServiceUnavailable}, {ScopeAdmin, 1, http.StatusOK},
	} {
		guard := &Guard{logger: slog.New(slog.NewTextHandler(&limitedLog{testCase.lineCount}, nil))}
		response, hasRun := httptest.NewRecorder(), false
		guard.RequireAndAudit(testCase.scope, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			hasRun = true
			writer.Header().Set("Content-Encoding", "gzip")
			if _, err := io.WriteString(writer, "spans"); err != nil {
				panic(http.ErrAbortHandler)
			}
		})).ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/", nil))
		require.Equal(t, testCase.expectedStatus, response.Code, testCase)
		if testCase.expectedStatus == http.StatusOK {
			require.Equal(t, "spans", response.Body.String())
			continue
		}
		require.Contains(t, response.Body.String(), "cannot write its audit log")
		require.NotContains(t, response.Body.String(), "spans")
		require.Empty(t, response.Header().Get("Content-Encoding"))
		require.False(t, testCase.scope == ScopeAdmin && hasRun, "an unaudited admin call ran")
	}
}
