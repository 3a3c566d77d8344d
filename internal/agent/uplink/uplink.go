// Package uplink gives an agent a session with every coordinator node. It submits triggers, answers pins and
// the trigger feed, and sends heartbeats, updates and reminders.
//
// The agent dials few nodes (peer.go). In a large cluster all its sessions run through one of them, its gateway, and
// the other connections stand by (session.go).
//
// Answers return on the session that asked. Everything else about a trace goes to the node that claims its shard
// with the highest term. A message is lost only with its session: triggers are submitted again until their deadline, and
// a leader repeats its requests and asks for reminders on each new session.
//
// Each connection has a reader and a writer goroutine, and one timer drives all periodic work. Uplink.mutex guards
// all state and is acquired before the Buffer's lock. Neither is held during a blocking write.
package uplink

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/model/version"
	"github.com/dalmora-pay/retrace/internal/network/wire"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/pacing"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// Buffer is the host's span buffer. Its other methods are called only between Lock and Unlock.
type Buffer interface {
	// DrainInput ingests what the producer queues hold, and returns the time before which all input that reached the host
	// is in the buffer or recorded as lost. It is called with no lock held.
	DrainInput() (completeUntil time.Time)
	// Lock acquires exclusive access and sets the buffer's clock.
	Lock(now time.Time)
	Unlock()

	PrefetchForPins(ids []model.TraceID)
	PrefetchForOutcomes(fingerprints []model.Fingerprint)
	PinProvisional(id model.TraceID) bool
	ResolveProvisional(id model.TraceID, outcome model.Outcome)
	Pin(request *model.PinRequest) *model.Report
	Release(release *model.Release)
	FlushReports(send func(*model.Report))
	SetCluster(clusterID string, shardCount int)
	SetExportWait(exportWait time.Duration)
	HandleFeed(feed *model.Feed, send func(*model.Report), ack *model.FeedAck)
	HandleBatch(batch *model.FeedBatch, send func(*model.Report), getAck func(shard uint32) *model.FeedAck)
	PrepareBatchAck(ack *model.BatchAck, markDue func(shard int))
	FinishAck(send func(*model.Report), ack *model.FeedAck)
	GetLoad() model.HostLoad
	Resync(shard int)
	GetIdleTime() time.Duration
	GetRoles() model.HostRoles
	GetStatus() model.HostStatus
	SetIndexedAttributes(keys []string)
	// GetServices returns the names of the host's services. The list only grows.
	GetServices() []string
}

// Options configures an Uplink.
type Options struct {
	Host    model.HostInfo
	Release string // As `retrace --version` prints it.
	// Addresses are the cluster addresses of some coordinators. The others are learned from them.
	Addresses  []string
	DialStream wire.Dialer
	// DirectSessions connects to every coordinator at any byte rate, so that no span data passes a gateway. With 100 KB traces that
	// saves up to a quarter of the network bytes. It is off because on a host with few pins it triples the packets and the
	// CPU time per pin. Turn it on where the coordinators' bandwidth binds (journal/direct-sessions.md).
	DirectSessions bool
	// DirectBytesPerSecond, unless it is zero, does the same while the host sends each coordinator that much span data on average.
	// It saves the same bytes on the hosts that send most, at no cost in CPU time from about 300,000. It is off because the move at the
	// start of a storm delays some answers. Turn it on where bandwidth binds on a large fleet (journal/direct-sessions.md).
	DirectBytesPerSecond int64
	Buffer               Buffer
	// BacklogBytes limits the span data in all send queues.
	BacklogBytes int
	// TriggerBytes limits the memory of the triggers that await an answer.
	TriggerBytes int
	// IsMuted reports whether the cluster settings mute a trigger name. It may be nil.
	IsMuted func(name string) bool
	// Settings and Redaction describe the cluster settings that the agent has. OnSettings receives each later version.
	// OnCluster receives the cluster ID whenever it changes. Both run under the Buffer's lock and must not block.
	Settings   settings.Version
	Redaction  *settings.Redaction
	OnSettings func(*settings.Settings)
	OnCluster  func(clusterID string)
	Logger     *slog.Logger
	Registry   prometheus.Registerer
}

// Uplink is the agent's side of the wire protocol. It is safe for concurrent use.
type Uplink struct {
	options    Options
	buffer     Buffer
	metrics    metrics
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	timer      *time.Timer
	departed   wait.Signal
	createdAt  time.Time
	phase      time.Duration // Of the timer.

	mutex              sync.Mutex
	hello              wire.Hello
	clusterID          string
	peers              map[string]*peer // By address.
	connections        []*connection
	ranking            []string      // The result of rankCoordinators.
	routes             []route       // By shard. Empty until a coordinator has sent its Routing.
	streams            []shardStream // By shard.
	dueShards          []int         // Those that may need a model.FeedAck.
	connectedAt        time.Time     // When a coordinator was last connected, or else the start.
	fullyRoutedAt      time.Time     // When every shard last had a leader.
	movedAt            time.Time     // When the agent last changed its gateway.
	attachSequence     uint64
	path               pathSelector
	triggers           triggerTable
	refusals           []model.RefusalCount              // Not under a grant, and not yet reported.
	resultBatches      [maxResultBatches]resultBatch     // Those in use come first.
	answering          *connection                       // The connection whose feed is being handled, or nil.
	sendUpdate         func(*model.Report)               // sendUpdateLocked, allocated once.
	getAck             func(shard uint32) *model.FeedAck // getAckLocked, likewise.
	markDue            func(shard int)                   // markDueLocked, likewise.
	message            []byte                            // Scratch space for one message.
	prefetchIDs        []model.TraceID                   // The traces of the current frame or trigger batch.
	resultRequestIDs   []uint64                          // Of the trigger results of the current frame.
	resultFingerprints []model.Fingerprint
	nextTick           time.Time
	tickedAt           time.Time
	nextHeartbeat      time.Time
	rebalancePhase     int // In heartbeats.
	activeUntil        time.Time
	reportedPressure   float64

	hasUnconfirmedSettings bool
}

// New returns an Uplink that queues triggers and uses no connection until Start.
func New(options Options) *Uplink {
	options.Addresses = slices.SortedFunc(slices.Values(options.Addresses), func(a, b string) int { return comparePreference(options.Host.Name, a, b) })
	u := &Uplink{
		options:   options,
		phase:     pacing.GetHostPhase(model.HashHostName(options.Host.Name)),
		buffer:    options.Buffer,
		hello:     wire.Hello{HostInfo: options.Host, Generation: uint64(time.Now().UnixNano()), Settings: options.Settings, Redaction: options.Redaction, Build: version.NewBuild(options.Release)},
		departed:  wait.NewSignal(),
		peers:     map[string]*peer{},
		triggers:  newTriggerTable(options.TriggerBytes),
		createdAt: time.Now(),
		path:      pathSelector{threshold: float64(options.DirectBytesPerSecond)},
	}
	u.sendUpdate = u.sendUpdateLocked
	u.getAck = u.getAckLocked
	u.markDue = u.markDueLocked
	u.metrics = newMetrics(options.Registry, u.GetStatus)
	u.ctx, u.cancel = context.WithCancel(context.Background())
	// A random phase spreads the heartbeats of agents that start together.
	u.nextHeartbeat = time.Now().Add(rand.N(wire.HeartbeatInterval))
	u.nextTick, u.rebalancePhase = u.nextHeartbeat, int(model.HashHostName(options.Host.Name)>>1%rebalanceHeartbeats)
	u.timer = time.NewTimer(time.Until(u.nextTick))
	return u
}

// Start connects to the coordinators in the background.
func (u *Uplink) Start() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, address := range u.options.Addresses {
		u.addPeerLocked(address).configured = true
	}
	u.connectedAt = time.Now()
	u.updateDialingLocked(u.connectedAt)
	u.goroutines.Go(u.runTimer)
}

// Close answers pending triggers with model.OutcomeUnknown, closes all connections and waits for the goroutines.
func (u *Uplink) Close() {
	u.cancel()
	u.goroutines.Wait()
	now := u.lockAll()
	u.retryTriggersLocked(now.Add(triggerTimeout))
	u.unlockAll()
}

// Activate schedules the updates and reminders that new spans may need.
func (u *Uplink) Activate() {
	now := u.lockAll()
	defer u.unlockAll()
	u.announceHostLocked()
	if u.buffer.GetStatus().PinCount > 0 {
		u.activateLocked(now)
	}
}

// lockAll acquires the mutex and the buffer's lock, and returns the time.
func (u *Uplink) lockAll() time.Time {
	u.mutex.Lock()
	now := time.Now()
	u.buffer.Lock(now)
	return now
}

// unlockAll releases both locks, and delivers the results of the triggers that were finished under them.
func (u *Uplink) unlockAll() {
	u.buffer.Unlock()
	u.sendResultsLocked()
	u.mutex.Unlock()
}

const prefetchBatchSize = 64

// prefetchLocked is called before the work on prefetchIDs[index]. It overlaps the cache misses of the next traces.
func (u *Uplink) prefetchLocked(index int) {
	if index%prefetchBatchSize == 0 {
		u.buffer.PrefetchForPins(u.prefetchIDs[index:min(index+prefetchBatchSize, len(u.prefetchIDs))])
	}
}

// prefetchResultsLocked is prefetchLocked for resultRequestIDs[index].
func (u *Uplink) prefetchResultsLocked(index int) {
	if index%prefetchBatchSize != 0 {
		return
	}
	batch := u.resultRequestIDs[index:min(index+prefetchBatchSize, len(u.resultRequestIDs))]
	for _, requestID := range batch {
		u.triggers.prefetchSlot(uint32(requestID % (1 << slotIndexBits)))
	}
	u.resultFingerprints = u.resultFingerprints[:0]
	for _, requestID := range batch {
		if slotIndex, found := u.triggers.findAttempt(requestID); found {
			u.resultFingerprints = append(u.resultFingerprints, u.triggers.getSlot(slotIndex).traceID.Fingerprint())
		}
	}
	u.buffer.PrefetchForOutcomes(u.resultFingerprints)
}

// announceHostLocked sends the hello again if the host's services or roles have changed.
func (u *Uplink) announceHostLocked() {
	if services, roles := u.buffer.GetServices(), u.buffer.GetRoles(); len(services) != len(u.hello.Services) || roles != u.hello.Roles {
		u.hello.Services, u.hello.Roles = services, roles
		u.sendToAllLocked(wire.AppendHello(nil, &u.hello))
	}
}

func (u *Uplink) sendToAllLocked(message []byte) {
	for _, c := range u.connections {
		c.conn.Send(wire.Immediate, message)
	}
}
