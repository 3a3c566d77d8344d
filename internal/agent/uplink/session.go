package uplink

import (
	"cmp"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/wire"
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

func (s session) send(lane wire.Lane, messages []byte) {
	wire.Channel{Conn: s.connection.conn, ID: s.channel}.Send(lane, messages)
}

// gatewayPreference orders the connections as gateways. Lower values are better, and earlier fields decide.
type gatewayPreference struct {
	connection    *connection
	suspectCount  int // Other gateways that cannot reach this one.
	distanceClass int
	rank          int
}

func (u *Uplink) sortGatewaysLocked(now time.Time) []gatewayPreference {
	connections := u.listRoutedConnectionsLocked()
	gateways := make([]gatewayPreference, len(connections))
	for index, c := range connections {
		gateway := gatewayPreference{connection: c, rank: slices.Index(u.ranking, c.routing.Sender)}
		isReached := func(target wire.Target) bool { return target.Name == c.routing.Sender && !target.Silent }
		for _, other := range connections {
			if now.Sub(c.heardAt) >= suspectSilence && !slices.ContainsFunc(other.routing.Targets, isReached) {
				gateway.suspectCount++
			}
			if c.roundTrip >= other.roundTrip+remoteRoundTrip {
				gateway.distanceClass = 1
			}
		}
		gateways[index] = gateway
	}
	slices.SortFunc(gateways, func(a, b gatewayPreference) int {
		return cmp.Or(a.suspectCount-b.suspectCount, a.distanceClass-b.distanceClass, a.rank-b.rank)
	})
	return gateways
}

// updateSessionsLocked gives each coordinator a session on the best connection that offers it, and routes each shard to
// the claim with the highest term. A move loses the messages in flight, so a session that works stays where it is
// unless mayMove is set.
func (u *Uplink) updateSessionsLocked(now time.Time, mayMove bool) {
	gateways := u.sortGatewaysLocked(now)
	sessions := make(map[string]session, len(u.sessions))
	for _, gateway := range gateways {
		mayStay := !mayMove && gateway.suspectCount == gateways[0].suspectCount
		for _, target := range gateway.connection.routing.Targets {
			offered := session{gateway.connection, target.Channel}
			if _, isAssigned := sessions[target.Name]; !isAssigned || mayStay && u.sessions[target.Name] == offered {
				sessions[target.Name] = offered
			}
		}
	}
	u.sessions = sessions
	clear(u.routes)
	for _, gateway := range gateways {
		u.attachSessionsLocked(gateway.connection)
	}
}

// attachSessionsLocked tells the coordinator of c which sessions run on c, and adds their claims to the routes.
func (u *Uplink) attachSessionsLocked(c *connection) {
	var channels []wire.ChannelID
	for _, target := range c.routing.Targets {
		if leader := u.sessions[target.Name]; leader == (session{c, target.Channel}) {
			channels = append(channels, target.Channel)
			u.addClaimsLocked(leader, target.Leading)
		}
	}
	if !slices.Equal(channels, c.channels) {
		c.channels = channels
		c.conn.Send(wire.Immediate, wire.AppendAttach(nil, channels))
	}
}
