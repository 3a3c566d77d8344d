package httpapi

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sharedOutputResponse writes its body to the same output as the log, which shows their order.
type sharedOutputResponse struct {
	http.ResponseWriter
	output io.Writer
}

func (r sharedOutputResponse) Write(data []byte) (int, error) { return r.output.Write(data) }

func TestAuditLinesPrecedeEffectsAndResponses(t *testing.T) {
	for scope, expected := range map[Scope]string{
		ScopeRead:  `^effect\n.* msg=audit .* status=200 object=abc\nspans$`,
		ScopeAdmin: `^.* msg="audit start" .*\n.* msg="audit start" .* object=abc\neffect\n.* msg=audit .* status=200 object=abc\nspans$`,
	} {
		var output strings.Builder
		guard := &Guard{logger: slog.New(slog.NewTextHandler(&output, nil))}
		guard.RequireAndAudit(scope, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			SetAuditObject(request, "abc")
			output.WriteString("effect\n")
			_, _ = io.WriteString(writer, "spans")
		})).ServeHTTP(sharedOutputResponse{httptest.NewRecorder(), &output}, httptest.NewRequest(http.MethodPost, "/", nil))
		require.Regexp(t, expected, output.String(), scope)
	}
}
