package agent

import (
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/breadcrumb"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/shmqueue"
)

// propagationPublisher gives the Go library and the SDK plug-ins what they need to write breadcrumbs. It keeps the
// cluster ID beside the buffer, so that a restarted agent verifies breadcrumbs before it has reached a coordinator.
// It is safe for concurrent use.
type propagationPublisher struct {
	host          model.HostKey
	grpcPort      string
	clusterIDPath string
	logger        *slog.Logger

	mutex     sync.Mutex
	clusterID string
	current   breadcrumb.Propagation
	polledAt  time.Time
	queues    *shmqueue.Server // Nil until the socket is open.
}

func newPropagationPublisher(config *Config, logger *slog.Logger) *propagationPublisher {
	p := &propagationPublisher{
		host: model.HashHostName(config.Host), clusterIDPath: filepath.Join(config.BufferDirectory, "cluster-id"), logger: logger,
	}
	_, p.grpcPort, _ = net.SplitHostPort(config.GRPCAddress) // The listener reports an invalid address.
	saved, _ := os.ReadFile(p.clusterIDPath)                 // Without the file, the cluster is unknown until the first connection.
	p.clusterID, p.current.Key = string(saved), breadcrumb.NewKey(string(saved))
	return p
}

func (p *propagationPublisher) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if change(); p.queues != nil {
		p.queues.SetPropagation(p.current)
	}
}

func (p *propagationPublisher) setQueues(queues *shmqueue.Server) {
	p.update(func() { p.queues = queues })
}

func (p *propagationPublisher) setSettings(current *settings.Settings) {
	addresses := current.FormatExternalAddresses()
	p.update(func() { p.current.ExternalAddressText = addresses })
}

func (p *propagationPublisher) setCluster(clusterID string) {
	p.update(func() {
		if clusterID == p.clusterID {
			return
		}
		p.clusterID, p.current.Key = clusterID, breadcrumb.NewKey(clusterID)
		if err := os.WriteFile(p.clusterIDPath, []byte(clusterID), 0o600); err != nil {
			p.logger.Warn("saving the cluster ID failed", "error", err)
		}
	})
}

func (p *propagationPublisher) getCurrent() breadcrumb.Propagation {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current
}

func (p *propagationPublisher) getClusterID() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.clusterID
}

// getPolledAt returns when a plug-in last asked.
func (p *propagationPublisher) getPolledAt() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.polledAt
}

func (p *propagationPublisher) getKey() *breadcrumb.Key { return p.getCurrent().Key }

// ServeHTTP implements GET /api/v1/propagation. The response proves to a plug-in that its connection leads to an agent, so
// the connection must stay open for the next request. With HTTP/1.0 that needs a Content-Length.
func (p *propagationPublisher) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	p.mutex.Lock()
	current := p.current
	p.polledAt = time.Now()
	p.mutex.Unlock()
	body, _ := json.Marshal(current.DescribeForPlugin(p.host, p.grpcPort)) // A map of strings always encodes.
	writer.Header().Del("Connection")
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body) // The status is sent, so a write error cannot be reported.
}
