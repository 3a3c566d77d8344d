package uplink

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/wire"
)

const (
	// A gateway that other gateways cannot reach is suspect once it has also sent this agent nothing for suspectSilence.
	suspectSilence = 200 * time.Millisecond
	// A gateway is in another site if its round trip exceeds the shortest one by remoteRoundTrip.
	remoteRoundTrip = 20 * time.Millisecond
)

// session is the agent's path to one coordinator. The zero value is no path.
type session struct {
	connection *connection
	channel    wire.ChannelID
}

func (s session) isOpenLocked() bool {
	return s.connection != nil && s.connection.ctx.Err() == nil && slices.Contains(s.connection.channels, s.channel)
}

func (s session) send(priority wire.Priority, messages []byte) {
	wire.Channel{Conn: s.connection.conn, ID: s.channel}.Send(s.adjustPriority(priority), messages)
}

func (s session) sendTrigger(priority wire.Priority, message []byte) {
	wire.Channel{Conn: s.connection.conn, ID: s.channel}.SendAhead(s.adjustPriority(priority), message)
}

// adjustPriority leaves Paced messages to the next answer during a storm, which saves a frame. A host with many of them sends its own
// frames, because its answers are the slowest and its triggers the most.
func (s session) adjustPriority(priority wire.Priority) wire.Priority {
	if priority == wire.Paced && !s.connection.stormFrameAt.IsZero() && !s.connection.conn.IsBusy() {
		return wire.Lazy
	}
	return priority
}

// gatewayPreference orders the connections as gateways. Lower values are better, and earlier fields decide.
type gatewayPreference struct {
	connection    *connection
	suspicion     int
	distanceClass int
	rank          int
}

// getSuspicionLocked rates the evidence that c does not work as a gateway. First-hand evidence counts most: missed
// heartbeats, or its own report that it is cut off. Otherwise each gateway that cannot reach it counts twice, and
// a request to leave it once.
func (c *connection) getSuspicionLocked(now time.Time, connections []*connection) (suspicion int) {
	scale := getLowestTimeoutScale(connections)
	if c.unansweredHeartbeats > scale || !c.reachesMajorityLocked() {
		return 2 * len(connections)
	}
	for _, other := range connections {
		if now.Sub(c.lastFrameAt) >= time.Duration(scale)*suspectSilence && !other.reachesLocked(c.routing.Sender) {
			suspicion += 2
		}
	}
	isAsCongestedAsOthers := scale > 1 && c.routing.GetTimeoutScale() == scale
	if c.isSlowLocked(connections) && !isAsCongestedAsOthers {
		suspicion++
	}
	return suspicion
}

// getLowestTimeoutScale exceeds 1 only if every gateway is congested, so that a move would add a replay and gain nothing.
func getLowestTimeoutScale(connections []*connection) int {
	scale := math.MaxInt
	for _, c := range connections {
		scale = min(scale, c.routing.GetTimeoutScale())
	}
	return scale
}

func (c *connection) reachesLocked(nodeName string) bool {
	return slices.ContainsFunc(c.routing.Targets, func(target wire.Target) bool { return target.Name == nodeName && !target.Silent })
}

func (c *connection) reachesMajorityLocked() bool {
	reachedCount := 0
	for _, target := range c.routing.Targets {
		if !target.Silent {
			reachedCount++
		}
	}
	return 2*reachedCount > len(c.routing.Coordinators)
}

func (u *Uplink) sortGatewaysLocked(now time.Time) []gatewayPreference {
	connections := u.listRoutedConnectionsLocked()
	gateways := make([]gatewayPreference, len(connections))
	for index, c := range connections {
		gateways[index] = gatewayPreference{connection: c, suspicion: c.getSuspicionLocked(now, connections), rank: slices.Index(u.ranking, c.routing.Sender)}
		if slices.ContainsFunc(connections, func(other *connection) bool { return c.roundTrip >= other.roundTrip+remoteRoundTrip }) {
			gateways[index].distanceClass = 1
		}
	}
	slices.SortFunc(gateways, func(a, b gatewayPreference) int {
		return cmp.Or(a.suspicion-b.suspicion, a.distanceClass-b.distanceClass, a.rank-b.rank)
	})
	return gateways
}

// updateSessionsLocked gives each coordinator a session on the best connection that offers it, and routes each shard to
// the claim with the highest term. A move loses the messages in flight, so a gateway that works stays the best
// unless mayMove is set. A session on any other returns to it, because each gateway with a session sends the whole feed.
func (u *Uplink) updateSessionsLocked(now time.Time, mayMove bool) {
	gateways := u.sortGatewaysLocked(now)
	compareUse := func(a, b gatewayPreference) int { return len(b.connection.channels) - len(a.connection.channels) }
	if u.hasJustMovedInCongestionLocked(now) {
		slices.SortStableFunc(gateways, compareUse)
	} else if !mayMove {
		slices.SortStableFunc(gateways, func(a, b gatewayPreference) int { return cmp.Or(a.suspicion-b.suspicion, compareUse(a, b)) })
	}
	if len(gateways) > 0 && len(gateways[0].connection.channels) == 0 {
		u.movedAt = now
	}
	sessions := make(map[string]session, len(u.ranking)) // By coordinator name.
	for _, gateway := range gateways {
		for _, target := range gateway.connection.routing.Targets {
			if _, isAssigned := sessions[target.Name]; !isAssigned {
				sessions[target.Name] = session{gateway.connection, target.Channel}
			}
		}
	}
	for _, gateway := range gateways {
		if c := gateway.connection; u.usesDirectSessionsLocked() && c.unansweredHeartbeats <= c.routing.GetTimeoutScale() {
			sessions[c.routing.Sender] = session{c, wire.DirectChannel}
		}
	}
	clear(u.routes)
	for _, gateway := range gateways {
		u.attachSessionsLocked(gateway.connection, sessions)
	}
}

// hasJustMovedInCongestionLocked reports whether the evidence against a gateway may be older than the last move.
func (u *Uplink) hasJustMovedInCongestionLocked(now time.Time) bool {
	scale := getLowestTimeoutScale(u.listRoutedConnectionsLocked())
	return scale > 1 && int(now.Sub(u.movedAt)/wire.HeartbeatInterval) < scale
}

// attachSessionsLocked tells the coordinator of c which sessions run on c, and adds their claims to the routes.
func (u *Uplink) attachSessionsLocked(c *connection, sessions map[string]session) {
	var channels []wire.ChannelID
	for _, target := range c.routing.Targets {
		if leader := sessions[target.Name]; leader == (session{c, target.Channel}) {
			channels = append(channels, target.Channel)
			u.addClaimsLocked(leader, target.Leading)
		}
	}
	if !slices.Equal(channels, c.channels) {
		c.channels = channels
		c.deferredFetches = slices.DeleteFunc(c.deferredFetches, func(fetch deferredFetch) bool { return !slices.Contains(channels, fetch.channel) })
		u.attachSequence++
		c.conn.Send(wire.Immediate, wire.AppendAttach(nil, &wire.Attach{Sequence: u.attachSequence, Channels: channels}))
		c.conn.AddBarrier()
	}
}

// exceedGenerationLocked lets the next sessions replace those of another agent process with this generation.
func (u *Uplink) exceedGenerationLocked(generation uint64) {
	if generation > u.hello.Generation {
		u.hello.Generation = generation + 1 + rand.Uint64N(1<<30) // Two processes must not choose the same one.
		u.sendToAllLocked(wire.AppendHello(nil, &u.hello))
	}
}
