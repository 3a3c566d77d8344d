package workload

import (
	"encoding/binary"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// shareBlockSize is the number of arrivals that one goroutine filters at a time.
const shareBlockSize = 1 << 14

// Share holds the arrivals of one stream whose requests visit a host of one machine. Computing it costs time for every
// request of the fleet, so that during the run a machine pays only for its own. It is immutable.
type Share struct {
	stream *Stream
	// blocks hold, for each arrival, the differences of Index and Start from the block's preceding arrival as varints.
	blocks []*[]byte
}

// ComputeShare uses all processors.
func (w *Workload) ComputeShare(stream *Stream, machine Machine) *Share {
	share, filter := &Share{stream: stream}, w.newHostFilter(machine)
	var filtering errgroup.Group
	filtering.SetLimit(runtime.GOMAXPROCS(0))
	for cursor := stream.NewCursor(); cursor.IsValid(); {
		arrivals, block := make([]Arrival, 0, shareBlockSize), new([]byte)
		for ; cursor.IsValid() && len(arrivals) < shareBlockSize; cursor.Advance() {
			arrivals = append(arrivals, cursor.Arrival)
		}
		share.blocks = append(share.blocks, block)
		filtering.Go(func() error {
			builder, previous := w.NewBuilder(), Arrival{}
			for _, arrival := range arrivals {
				if machine.Count == 1 || builder.visitsMachine(arrival, filter) {
					*block = binary.AppendVarint(binary.AppendUvarint(*block, uint64(arrival.Index-previous.Index)), int64(arrival.Start-previous.Start))
					previous = arrival
				}
			}
			return nil
		})
	}
	_ = filtering.Wait() // No goroutine fails.
	return share
}

// hostFilter is indexed by host.
type hostFilter []struct {
	isLocal         bool
	hasLocalReplica bool // A host of the same service is local.
	// mayReroute says that hasLocalReplica is true and that a host of the service has an outage.
	mayReroute bool
}

func (w *Workload) newHostFilter(machine Machine) hostFilter {
	filter, fleet := make(hostFilter, len(w.Hosts)), &w.Scenario.Fleet
	hasLocalHost := make([]bool, fleet.Services)
	for _, host := range machine.ListHosts(fleet.Hosts) {
		filter[host].isLocal, hasLocalHost[w.Hosts[host].Service] = true, true
	}
	hasOutage := make([]bool, fleet.Services)
	for _, host := range w.Hosts {
		if len(host.Outages) > 0 {
			hasOutage[host.Service] = true
		}
	}
	for host := range filter {
		filter[host].hasLocalReplica = hasLocalHost[w.Hosts[host].Service]
		filter[host].mayReroute = filter[host].hasLocalReplica && hasOutage[w.Hosts[host].Service]
	}
	return filter
}

// visitsMachine builds more than the hosts of the base visits only if a retry, a redelivery or a rerouted visit may be local.
func (b *Builder) visitsMachine(arrival Arrival, filter hostFilter) bool {
	b.drawHosts(arrival)
	var hasLocalRetry, hasLocalReplica, mayReroute bool
	for _, draw := range b.draws {
		if filter[draw.host].isLocal && !filter[draw.host].mayReroute {
			return true
		}
		hasLocalRetry = hasLocalRetry || draw.retryHost != noRetry && filter[draw.retryHost].isLocal
		hasLocalReplica = hasLocalReplica || filter[draw.host].hasLocalReplica
		mayReroute = mayReroute || filter[draw.host].mayReroute
	}
	const maxCallsPerBaseVisit = 3 // Its inbound call, a revisit and a retry.
	if hasLocalRetry || mayReroute || hasLocalReplica && b.redeliveryGap < maxCallsPerBaseVisit*len(b.draws) {
		for _, visit := range b.finishRequest(arrival).Visits {
			if filter[visit.Host].isLocal {
				return true
			}
		}
	}
	return false
}

// ShareCursor iterates over a Share in time order. After the last arrival, Start is Never.
type ShareCursor struct {
	Arrival
	// Position counts the preceding arrivals of the share.
	Position int

	unread []byte // Of the current block.
	blocks []*[]byte
}

// NewCursor returns a cursor at the first arrival.
func (share *Share) NewCursor() *ShareCursor {
	cursor := &ShareCursor{Arrival: Arrival{Stream: share.stream}, Position: -1, blocks: share.blocks}
	cursor.Advance()
	return cursor
}

// Advance moves to the next arrival.
func (cursor *ShareCursor) Advance() {
	for len(cursor.unread) == 0 {
		if len(cursor.blocks) == 0 {
			cursor.Start = Never
			return
		}
		cursor.Index, cursor.Start, cursor.unread, cursor.blocks = 0, 0, *cursor.blocks[0], cursor.blocks[1:]
	}
	indexDifference, indexBytes := binary.Uvarint(cursor.unread)
	startDifference, startBytes := binary.Varint(cursor.unread[indexBytes:])
	cursor.Position++
	cursor.Index += int(indexDifference)
	cursor.Start += time.Duration(startDifference)
	cursor.unread = cursor.unread[indexBytes+startBytes:]
}
