package plugins

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"github.com/dalmora-pay/retrace/examples/payments/stack"
)

// The coordinator takes a failed request with no peer for one that was never sent.
func TestNodeRequestThatIsDestroyedWithARefusalHasItsPeer(t *testing.T) {
	runForLoaders(t, []loader{nodeLoader, newestNodeLoader}, func(t *testing.T, l loader) {
		agent, hasPeer := startMockAgent(t), map[string]bool{}
		l.runProgram(t, stack.Plugin, agent, "testdata/node/destroyed_request.js")
		for _, span := range agent.takeRecords(t, 0).spans {
			if url, found := span.Attributes().Get("url.full"); found && span.Status().Code() == ptrace.StatusCodeError {
				require.Contains(t, span.Status().Message(), "ECONNREFUSED")
				_, hasPeer[path.Base(url.Str())] = span.Attributes().Get("network.peer.address")
			}
		}
		require.Equal(t, map[string]bool{"pooled": true, "connected": true, "refused": false}, hasPeer)
	})
}
