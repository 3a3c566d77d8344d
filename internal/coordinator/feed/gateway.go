package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// maxGatewaySilence is the time with no ack after which a gateway counts as lost. One that only lags is always awaited.
const maxGatewaySilence = time.Second

// maxResyncWait is how long after an election or the loss of a gateway an acceptance waits for hosts to be synced.
// It covers an agent that has lost all three of its coordinators and dials another.
const maxResyncWait = 5 * time.Second

// gateway is the leader's view of a gateway through which some host has its session.
type gateway struct {
	id uint64
	cursor
	settledAt     time.Duration    // The gateway has written every section up to this time that it was sent.
	answeredAt    time.Duration    // When its last ack arrived.
	hosts         map[uint64]*Host // By connection ID.
	followerCount int
	isLost        bool // Its last session has ended.
	lags          model.LagHistogram
	// candidates includes each synced host that does not follow.
	candidates []*Host
}

// OpenSession replaces the host's session, and queues a replay. Messages of the previous session may have been lost.
func (t *Tracker) OpenSession(now time.Duration, host *Host, incarnation, gatewayID, connectionID uint64) {
	t.CloseSession(host)
	g := t.findGateway(gatewayID)
	if g == nil {
		g = &gateway{id: gatewayID, cursor: newCursor(0, manifest.MaxTime), settledAt: t.sentAt, hosts: map[uint64]*Host{}}
		t.gateways = append(t.gateways, g)
	}
	host.session, g.hosts[connectionID] = session{gateway: g, connectionID: connectionID, startedAt: max(t.sentAt, t.history.termStart) - t.summary.inputDelay}, host
	host.SessionCount++
	if host.incarnation != 0 && host.incarnation != incarnation { // The pins of its matches are lost with the buffer.
		t.detectConflict(now, host, incarnation)
		host.replacedAt, host.previousAcknowledgedAt = now, max(host.previousAcknowledgedAt, host.acknowledgedAt)
		host.floor = t.getProof(host)
		host.acknowledgedAt, host.drainedUntil, host.hasMinBufferStart = never, never, false
		t.markChanged(host)
		t.refreshSummary(now, t.summary.inputDelay)
	}
	host.incarnation = incarnation
	t.removeUnregisteredHost(host)
	t.queueReplay(host)
}

// CloseSession stops the host's progress until its next session.
func (t *Tracker) CloseSession(host *Host) {
	g := host.gateway
	if g == nil {
		return
	}
	t.stopFollowing(host)
	if host.isSynced {
		host.previousGateway = g
	}
	delete(g.hosts, host.connectionID)
	host.session = session{}
	if len(g.hosts) == 0 {
		t.removeGateway(g)
	}
}

// removeGateway makes acceptances wait for the hosts that have left g and are not synced again.
func (t *Tracker) removeGateway(g *gateway) {
	t.gateways = slices.DeleteFunc(t.gateways, func(other *gateway) bool { return other == g })
	t.resyncEndsAt = max(t.resyncEndsAt, t.summary.refreshedAt+maxResyncWait)
	g.isLost = true
}

func (t *Tracker) findGateway(id uint64) *gateway {
	if index := slices.IndexFunc(t.gateways, func(g *gateway) bool { return g.id == id }); index >= 0 {
		return t.gateways[index]
	}
	return nil
}

// stopFollowing gives the host its own cursor.
func (t *Tracker) stopFollowing(host *Host) {
	if g := host.gateway; host.isFollowing {
		host.floor = t.getProof(host)
		host.advance(g.acknowledgedAt, g.position, g.acknowledgedAt-g.drainedUntil, g.dueSince)
		host.isFollowing, host.dueSince = false, g.dueSince
		g.followerCount, g.candidates = g.followerCount-1, append(g.candidates, host)
	}
	if !host.isIndividual {
		host.isIndividual, t.individuals = true, append(t.individuals, host)
	}
}

func (t *Tracker) stopAllFollowing(g *gateway) {
	for _, connectionID := range slices.Sorted(maps.Keys(g.hosts)) {
		t.stopFollowing(g.hosts[connectionID])
	}
}

// HandleGatewayAck advances each synced host of the gateway.
func (t *Tracker) HandleGatewayAck(now time.Duration, gatewayID uint64, ack *model.GatewayAck) {
	g := t.findGateway(gatewayID)
	if g == nil || ack.Term != t.options.Term {
		return
	}
	for _, straggler := range ack.Stragglers {
		if host := g.hosts[straggler.ConnectionID]; host != nil && host.isSynced {
			t.stopFollowing(host)
			host.listedAt = ack.Time
			t.recordRetryDelay(host, straggler.Time, straggler.Backlog, straggler.RetryDelay)
			t.advanceHost(host, straggler.Time, straggler.To, straggler.Backlog)
		}
	}
	g.lags, g.answeredAt = ack.Lags, now
	g.advance(ack.Time, ack.To, ack.Backlog, t.sentTimes.findNext(ack.Time))
	g.drainedUntil = ack.Time - ack.Backlog // An earlier, higher value does not hold for a host that follows from now on.
	g.settledAt, t.watchStart, t.summary.isStale = max(g.settledAt, ack.Time), max(t.watchStart, now-ack.WatchAge), true
	g.candidates = slices.DeleteFunc(g.candidates, func(host *Host) bool {
		switch {
		case host.gateway != g || !host.isSynced || host.isFollowing:
		case host.listedAt == ack.Time:
			return false
		case host.HasLeft || !host.isResponsive || host.acknowledgedAt > ack.Time, // Only a refresh makes a host responsive.
			!t.getProof(host).Includes(t.journal.log.GetWatermark().Proof): // A follower counts as having proved that.
			t.advanceHost(host, ack.Time, ack.To, ack.Backlog)
			return false
		default:
			host.isFollowing = true
			g.followerCount++
		}
		return true
	})
}

// GetSettledTime returns the time up to which each gateway that answers has written the feed to its agents.
func (t *Tracker) GetSettledTime() time.Duration {
	if t.IsResyncing() {
		return never
	}
	settledAt := t.sentAt
	for _, g := range t.gateways {
		if !t.isSilent(g) {
			settledAt = min(settledAt, g.settledAt)
		}
	}
	return settledAt
}

// IsResyncing reports whether acceptances wait for hosts that have lost their leader or gateway. See maxResyncWait.
func (t *Tracker) IsResyncing() bool {
	return slices.ContainsFunc(t.individuals, func(host *Host) bool {
		isReturning := host.isDisplaced() && t.summary.refreshedAt < t.resyncEndsAt
		hasSilentGateway := host.gateway != nil && t.isSilent(host.gateway)
		return host.isAwaited && host.lag <= maxResyncWait && !host.wasSilent && (isReturning || hasSilentGateway)
	})
}

// isDisplaced reports whether an election or the loss of a gateway explains why the host is not synced. On a large fleet
// some other host is nearly always between sessions, because it is being upgraded or retired.
func (h *Host) isDisplaced() bool {
	return !h.isSynced && (h.previousGateway == nil || h.previousGateway.isLost)
}

func (t *Tracker) isSilent(g *gateway) bool {
	return min(g.lag, t.summary.refreshedAt-t.summary.inputDelay-g.answeredAt) >= maxGatewaySilence
}
