// Package peer sends requests to the store of one shard on its other replicas.
package peer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

const (
	// hedgeDelay is how long FetchFromAny waits for one replica before it also asks the next.
	hedgeDelay = 100 * time.Millisecond
	// PollTimeout is for a query that is repeated, so that a missed answer costs only time.
	PollTimeout = time.Second
)

// GetTransferTimeout returns the time allowed for moving size bytes to or from the disk of another node.
func GetTransferTimeout(size int64) time.Duration {
	const minBytesPerSecond = 2 << 20
	return 10*time.Second + time.Duration(size/minBytesPerSecond)*time.Second
}

// Replica is a member of a shard's Raft group.
type Replica struct {
	Name    string
	Address string // Of the node's cluster listener.
	Voter   bool
}

// Client is safe for concurrent use.
type Client struct {
	LocalName   string
	Network     *transport.Network
	PathPrefix  string // Selects the shard on the other node.
	GetReplicas func() []Replica
	// ListRunningNodes returns all other coordinators that answer. It is optional.
	ListRunningNodes func() []Replica

	// preferredName is the replica that served the last FetchFromAny, so a paused replica delays only one read.
	preferredName atomic.Pointer[string]
}

// ListNodes returns one Replica per node. A node that rejoins is briefly in the group twice, and it has one disk.
func (c *Client) ListNodes() []Replica {
	var nodes []Replica
	for _, replica := range c.GetReplicas() {
		if index := slices.IndexFunc(nodes, func(node Replica) bool { return node.Name == replica.Name }); index >= 0 {
			nodes[index].Voter = nodes[index].Voter || replica.Voter
		} else {
			nodes = append(nodes, replica)
		}
	}
	return nodes
}

// ListPeers is ListNodes without the local node.
func (c *Client) ListPeers() []Replica {
	return slices.DeleteFunc(c.ListNodes(), func(node Replica) bool { return node.Name == c.LocalName })
}

// ListNonMembers returns the running coordinators outside the shard's group.
func (c *Client) ListNonMembers() []Replica {
	if c.ListRunningNodes == nil {
		return nil
	}
	members := c.GetReplicas()
	return slices.DeleteFunc(c.ListRunningNodes(), func(node Replica) bool {
		return slices.ContainsFunc(members, func(member Replica) bool { return member.Name == node.Name })
	})
}

// DialStream opens a byte stream to a handler of the replica.
func (c *Client) DialStream(ctx context.Context, replica Replica, path string) (net.Conn, error) {
	return c.Network.DialStream(ctx, replica.Address, c.PathPrefix+path)
}

// Fetch returns the body of a GET response, which must state a length of at most segment.MaxBytes. It reuses the
// memory of buffer.
func (c *Client) Fetch(ctx context.Context, replica Replica, path string, buffer []byte) ([]byte, error) {
	err := c.readBody(ctx, replica, path, func(body io.Reader, length int) error {
		buffer = slices.Grow(buffer[:0], length)[:length]
		_, err := io.ReadFull(body, buffer)
		return err
	})
	if err != nil {
		return nil, err
	}
	return buffer, nil
}

// CopyBody is Fetch into output.
func (c *Client) CopyBody(ctx context.Context, replica Replica, path string, output io.Writer) error {
	return c.readBody(ctx, replica, path, func(body io.Reader, length int) error {
		_, err := io.CopyN(output, body, int64(length))
		return err
	})
}

func (c *Client) readBody(ctx context.Context, replica Replica, path string, read func(body io.Reader, length int) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+replica.Address+c.PathPrefix+path, nil)
	if err != nil {
		return err
	}
	response, err := c.Network.Client().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	length := int(response.ContentLength)
	if response.StatusCode != http.StatusOK || length < 0 || length > segment.MaxBytes {
		return fmt.Errorf("get %s from %s: status %d, content length %d", path, replica.Name, response.StatusCode, length)
	}
	if err := read(response.Body, length); err != nil {
		return fmt.Errorf("get %s from %s: %w", path, replica.Name, err)
	}
	return nil
}

// FetchFromAny fetches path from peers until accept, which runs on the calling goroutine, returns nil for a body.
func (c *Client) FetchFromAny(ctx context.Context, path string, timeout time.Duration, accept func([]byte) error) error {
	type result struct {
		name string
		body []byte
		err  error
	}
	peers := c.ListPeers()
	if preferred := c.preferredName.Load(); preferred != nil {
		if index := slices.IndexFunc(peers, func(node Replica) bool { return node.Name == *preferred }); index > 0 {
			peers[0], peers[index] = peers[index], peers[0]
		}
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make(chan result, len(peers))
	failure := fmt.Errorf("none of %d peers served %s", len(peers), path)
	for pendingCount := 0; len(peers) > 0 || pendingCount > 0; {
		if len(peers) > 0 {
			next := peers[0]
			peers, pendingCount = peers[1:], pendingCount+1
			requests.Go(func() {
				body, err := c.Fetch(ctx, next, path, nil)
				results <- result{next.Name, body, err}
			})
		}
		select {
		case <-time.After(hedgeDelay):
		case response := <-results:
			if pendingCount--; response.err == nil {
				response.err = accept(response.body)
			}
			if response.err == nil {
				c.preferredName.Store(new(response.name))
				return nil
			}
			failure = errors.Join(failure, response.err)
		}
	}
	return failure
}

// QueryAll sends a peerrpc request to each of replicas, and returns the answers that arrive within timeout.
func QueryAll[Answer any](ctx context.Context, timeout time.Duration, c *Client, replicas []Replica, path string, request any) map[Replica]Answer {
	query := func(ctx context.Context, replica Replica) (Answer, error) {
		return peerrpc.Call[Answer](ctx, c.Network.Client(), replica.Address, c.PathPrefix+path, request)
	}
	answers := make(map[Replica]Answer)
	for index, result := range peerrpc.CallEach(ctx, timeout, replicas, query) {
		if result.Err == nil {
			answers[replicas[index]] = result.Response
		}
	}
	return answers
}
