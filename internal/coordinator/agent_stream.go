package coordinator

import (
	"fmt"
	"net/http"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

// serveAgent refuses an agent that expects another cluster.
func (n *Node) serveAgent(writer http.ResponseWriter, request *http.Request) {
	expected, topology := request.URL.Query().Get(wire.ClusterParameter), n.cluster.GetTopology()
	if expected != "" && (topology == nil || topology.ClusterID != expected) {
		http.Error(writer, fmt.Sprintf("this coordinator is not in the host's cluster %q: moving a host needs a restart without --takeover", expected), http.StatusConflict)
		return
	}
	n.hub.ServeAgent(writer, request)
}
