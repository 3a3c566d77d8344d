package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const (
	// nodeStartTimeout is how long a forced recovery waits for a node that may be about to listen.
	nodeStartTimeout = 5 * time.Second
	// replicaStartTimeout is how long it waits for the replica of a running node before it fails.
	replicaStartTimeout = 20 * time.Second
)

// errReplicaLoading is the answer of a node that has a log of the group, but cannot describe it yet.
var errReplicaLoading = fmt.Errorf("%w: replica is loading its log", peerrpc.ErrNotStarted)

func isUnanswered(err error) bool {
	_, isTransportError := errors.AsType[*url.Error](err)
	return isTransportError
}

// ListRunningNodes returns those of nodes that answer within nodeStartTimeout.
func (h *Host) ListRunningNodes(ctx context.Context, nodes []Peer) (running []Peer) {
	waitForAnswer := func(ctx context.Context, node Peer) (bool, error) {
		for {
			_, err := h.fetchReport(ctx, reportRequest{}, node)
			if hasAnswered := !isUnanswered(err); hasAnswered || !wait.Sleep(ctx, supervisionInterval) {
				return hasAnswered, nil
			}
		}
	}
	for index, result := range peerrpc.CallEach(ctx, nodeStartTimeout, nodes, waitForAnswer) {
		if result.Response {
			running = append(running, nodes[index])
		}
	}
	return running
}

// surveyReplicas collects the reports of placed, of running, and of every node that those reports name. It returns all these nodes,
// starting with placed. Unless the group has a leader, it fails while a running node may have a log that it has not reported.
func (h *Host) surveyReplicas(ctx context.Context, key GroupKey, placed, running []Peer) ([]Peer, reportSet, error) {
	fetchReport := func(ctx context.Context, peer Peer) (report, error) {
		return h.fetchReport(ctx, reportRequest{Group: key, Confirm: true}, peer)
	}
	peers := mergePeers(placed, running)
	for deadline := time.Now().Add(replicaStartTimeout); ; {
		var failures error
		asked, reports := peers, reportSet{}
		for index, result := range peerrpc.CallEach(ctx, requestTimeout, asked, fetchReport) {
			if peer := asked[index]; result.Err == nil {
				if reports[peer.Name] = &result.Response; result.Response.ConfirmedLeader {
					return peers, reports, nil
				}
				peers = mergePeers(peers, result.Response.UnplacedPeers)
			} else if errors.Is(result.Err, peerrpc.ErrNotStarted) || isUnanswered(result.Err) && slices.Contains(running, peer) {
				failures = errors.Join(failures, fmt.Errorf("coordinator %s: %w", peer.Name, result.Err))
			}
		}
		if peers = reports.findNewest().Config.extendPeers(peers); len(peers) > len(asked) {
			continue
		}
		if failures == nil {
			return peers, reports, ctx.Err()
		}
		if time.Now().After(deadline) || !wait.Sleep(ctx, supervisionInterval) {
			return nil, nil, fmt.Errorf("a running coordinator may hold the newest log; repeat the command, or stop that coordinator to give its log up: %w", failures)
		}
	}
}

// listUnplacedPeers returns the nodes outside the placement that have sent this group a request on behalf of a replica.
func (g *Group) listUnplacedPeers() (peers []Peer) {
	for _, peer := range g.unplacedPeers.Range {
		peers = append(peers, peer.(Peer))
	}
	return peers
}
