// Package querytest runs the query engine and the span index on traces in memory.
package querytest

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/query"
	"github.com/dalmora-pay/retrace/internal/query/spanindex"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/table"
)

// Shard implements spanindex.Log and query.Shard. Each page is one byte of its log. It is safe for concurrent use.
type Shard struct {
	Index *spanindex.Index
	// BeforeRead, unless it is nil, is called for each trace whose spans a query reads.
	BeforeRead func(model.TraceID)

	// Peer, unless it is nil, is the index of another replica.
	Peer *spanindex.Index
	// FollowsPeer makes Peer the replica that builds the index.
	FollowsPeer bool
	// PageReadCount counts the pages that indexes have read.
	PageReadCount int
	DeferredCount int

	mutex     sync.Mutex
	state     catalog.Catalog
	pages     []model.Revision // By position.
	positions map[model.TraceID][]int64
	term      uint64
}

// NewShard returns an empty shard whose index is in directory. The test calls Index.CatchUp.
func NewShard(t testing.TB, directory string, builderBytes int) *Shard {
	s := &Shard{positions: make(map[model.TraceID][]int64)}
	s.OpenIndex(t, directory, builderBytes)
	return s
}

// OpenIndex replaces Index, as a restart does.
func (s *Shard) OpenIndex(t testing.TB, directory string, builderBytes int) {
	var index *spanindex.Index
	listPrecedingPeers := func() []peer.Replica {
		if s.FollowsPeer && index != s.Peer {
			return s.ListPeers()
		}
		return nil
	}
	index, err := spanindex.Open(spanindex.Options{
		Directory: directory, Log: s, Peers: s, ListPrecedingPeers: listPrecedingPeers, IsReady: func() bool { return true }, BuilderBytes: builderBytes,
		Scheduler: spanindex.NewScheduler(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	s.Index = index
}

// AddRevision appends a page to the open pack.
func (s *Shard) AddRevision(revision model.Revision) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	open, acceptedAt := &s.state.Open, revision.Header.AcceptedAtUnixMicro
	if open.Length == 0 {
		s.term++
		*open = catalog.Pack{ID: catalog.PackID{Term: s.term}, Position: s.state.EndPosition, MinAcceptedAt: acceptedAt, MaxAcceptedAt: acceptedAt}
	}
	open.Length++
	open.MinAcceptedAt = min(open.MinAcceptedAt, acceptedAt)
	open.MaxAcceptedAt = max(open.MaxAcceptedAt, acceptedAt)
	for _, data := range revision.Data {
		open.StripeBytes += int64(len(data.Blocks))
	}
	s.positions[revision.Header.TraceID] = append(s.positions[revision.Header.TraceID], s.state.EndPosition)
	s.pages = append(s.pages, revision)
	s.state.EndPosition++
}

// GetLastPosition returns that of the last page of a stored trace.
func (s *Shard) GetLastPosition(id model.TraceID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Max(s.positions[id])
}

// SealPack ends the open pack, if there is one.
func (s *Shard) SealPack() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state.Open.Length > 0 {
		s.state.Sealed = append(slices.Clip(s.state.Sealed), s.state.Open)
		s.state.Open = catalog.Pack{}
	}
}

// Purge erases the pages of a trace.
func (s *Shard) Purge(id model.TraceID) {
	s.SealPack()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Sealed = slices.Clone(s.state.Sealed)
	for _, position := range s.positions[id] {
		for index := range s.state.Sealed {
			if pack := &s.state.Sealed[index]; position >= pack.Position && position < pack.GetEndPosition() {
				pack.Erased = pack.Erased.Add(catalog.Extent{Start: position - pack.Position, End: position - pack.Position + 1})
			}
		}
	}
	delete(s.positions, id)
	s.state.RewriteCount++
}

// ExpirePack expires the oldest sealed pack, if there is one, and returns the traces that started in it.
func (s *Shard) ExpirePack() (expired []model.TraceID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.state.Sealed) == 0 {
		return nil
	}
	end := s.state.Sealed[0].GetEndPosition()
	for _, page := range s.pages[s.state.StartPosition:end] {
		delete(s.positions, page.Header.TraceID)
		expired = append(expired, page.Header.TraceID)
	}
	s.state.Sealed = s.state.Sealed[1:]
	s.state.StartPosition = end
	return expired
}

// DropLastPack returns to an earlier log, as a forced recovery does.
func (s *Shard) DropLastPack() {
	s.SealPack()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := s.state.Sealed[len(s.state.Sealed)-1]
	for _, page := range s.pages[last.Position:] {
		id := page.Header.TraceID
		s.positions[id] = slices.DeleteFunc(s.positions[id], func(position int64) bool { return position >= last.Position })
	}
	s.pages = s.pages[:last.Position]
	s.state.Sealed = s.state.Sealed[:len(s.state.Sealed)-1]
	s.state.EndPosition = last.Position
}

// GetCatalog and the next three methods implement spanindex.Log.
func (s *Shard) GetCatalog() *catalog.Catalog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.state)
}

// IsDiskLow reports false.
func (*Shard) IsDiskLow() bool { return false }

// ListPages returns the pages of pack that are not erased.
func (s *Shard) ListPages(_ context.Context, pack catalog.Pack) (rows []table.Row, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := range pack.Length {
		if header := &s.pages[pack.Position+offset].Header; !pack.IsErased(offset) {
			rows = append(rows, table.Row{TraceID: header.TraceID, AcceptedAtUnixMicro: header.AcceptedAtUnixMicro, PageOffset: uint32(offset), PageLength: 1})
		}
	}
	return rows, nil
}

// ReadPages returns the pages of all rows.
func (s *Shard) ReadPages(_ context.Context, pack catalog.Pack, rows []table.Row) ([]store.SearchPage, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.PageReadCount += len(rows)
	pages := make([]store.SearchPage, len(rows))
	for index, row := range rows {
		position := pack.Position + int64(row.PageOffset)
		pages[index].Revisions = s.pages[position : position+1]
		if rank := slices.Index(s.positions[row.TraceID], position); rank > 0 {
			pages[index].Predecessor = &s.pages[s.positions[row.TraceID][rank-1]].Header
		}
	}
	return pages, nil
}

// ListPeers and the next two methods implement spanindex.Peers.
func (s *Shard) ListPeers() []peer.Replica {
	if s.Peer == nil {
		return nil
	}
	return []peer.Replica{{Name: "peer"}}
}

// Fetch calls the handler of Peer.
func (s *Shard) Fetch(ctx context.Context, _ peer.Replica, path string, _ []byte) ([]byte, error) {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	mux.Handle(spanindex.PeerPattern, s.Peer)
	mux.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
	if response.Code != http.StatusOK {
		return nil, fmt.Errorf("GET %s: status %d", path, response.Code)
	}
	return response.Body.Bytes(), nil
}

// CopyBody is Fetch into output.
func (s *Shard) CopyBody(ctx context.Context, replica peer.Replica, path string, output io.Writer) error {
	body, err := s.Fetch(ctx, replica, path, nil)
	if err == nil {
		_, err = output.Write(body)
	}
	return err
}

// CountDeferred returns DeferredCount.
func (s *Shard) CountDeferred() int { return s.DeferredCount }

// ListParts and ReadTraces implement query.Shard.
func (s *Shard) ListParts(ctx context.Context, selection *spanindex.Selection) ([]spanindex.Part, error) {
	return s.Index.ListParts(ctx, selection)
}

// ReadTraces returns at most three traces, so that callers have to handle a prefix. It takes the first of endPositions.
func (s *Shard) ReadTraces(_ context.Context, ids []model.TraceID, endPositions []int64, withData bool) (traces []model.StoredTrace, _ error) {
	for _, id := range ids[:min(len(ids), 3)] {
		if withData && s.BeforeRead != nil {
			s.BeforeRead(id)
		}
		traces = append(traces, s.readTrace(id, endPositions, withData))
	}
	return traces, nil
}

func (s *Shard) readTrace(id model.TraceID, endPositions []int64, withData bool) (trace model.StoredTrace) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range s.positions[id] {
		revision := s.pages[position]
		if !withData {
			revision.Data = nil
		}
		if len(endPositions) == 0 || position < endPositions[0] {
			trace.Revisions = append(trace.Revisions, revision)
		}
	}
	return trace
}

// Cluster implements query.Cluster. It passes requests and results through JSON, as the calls between coordinators do.
type Cluster struct {
	Shards []*Shard
	Engine *query.Engine
}

// NewCluster returns empty shards.
func NewCluster(t testing.TB, shardCount, builderBytes int) *Cluster {
	cluster := &Cluster{Engine: query.NewEngine(nil)}
	for range shardCount {
		cluster.Shards = append(cluster.Shards, NewShard(t, t.TempDir(), builderBytes))
	}
	return cluster
}

// GetShard returns the shard of a trace.
func (c *Cluster) GetShard(id model.TraceID) *Shard { return c.Shards[id.Shard(len(c.Shards))] }

// CountShards returns the length of Shards.
func (c *Cluster) CountShards() (int, error) { return len(c.Shards), nil }

// SearchShard calls Engine.Search.
func (c *Cluster) SearchShard(ctx context.Context, shard int, request query.SearchRequest) (query.SearchResult, error) {
	return callThroughJSON(ctx, c.Shards[shard], request, c.Engine.Search)
}

// AggregateShard calls Engine.Aggregate.
func (c *Cluster) AggregateShard(ctx context.Context, shard int, request query.AggregateRequest) (query.Aggregate, error) {
	return callThroughJSON(ctx, c.Shards[shard], request, c.Engine.Aggregate)
}

func callThroughJSON[Request, Response any](
	ctx context.Context, shard *Shard, request Request, serve func(context.Context, query.Shard, Request) (Response, error),
) (response Response, err error) {
	if request, err = copyThroughJSON(request); err != nil {
		return response, err
	}
	if response, err = serve(ctx, shard, request); err != nil {
		return response, err
	}
	return copyThroughJSON(response)
}

func copyThroughJSON[Value any](value Value) (copied Value, err error) {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = json.Unmarshal(encoded, &copied)
	}
	return copied, err
}
