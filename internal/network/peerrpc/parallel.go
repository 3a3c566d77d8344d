package peerrpc

import (
	"context"
	"iter"
	"sync"
	"time"
)

// Result is the outcome of one call.
type Result[Response any] struct {
	Response Response
	Err      error
}

// CallEach calls all peers in parallel, and yields each peer's index and result as it arrives. call must return once
// its context ends, which happens at timeout or when the loop stops. No call outlives the loop.
func CallEach[Peer, Response any](
	ctx context.Context, timeout time.Duration, peers []Peer, call func(context.Context, Peer) (Response, error),
) iter.Seq2[int, Result[Response]] {
	return func(yield func(int, Result[Response]) bool) {
		var calls sync.WaitGroup
		defer calls.Wait()
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		results, finished := make([]Result[Response], len(peers)), make(chan int, len(peers))
		for index, peer := range peers {
			calls.Go(func() {
				results[index].Response, results[index].Err = call(ctx, peer)
				finished <- index
			})
		}
		for range peers {
			if index := <-finished; !yield(index, results[index]) {
				return
			}
		}
	}
}
