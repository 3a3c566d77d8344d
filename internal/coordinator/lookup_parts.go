package coordinator

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store/segment"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// A trace that is too large for a coordinator's memory is read in parts: its revisions come without span data, and each
// model.HostData loads its blocks on demand. A stream to the replica keeps the location of each part between those loads.
//
// Every message of the stream is a gob value. The client sends partsRequest and gets partsHeader. It then sends any number of
// partIndex values, and gets partResponse for each.
const (
	partsPath = "/shard/v1/lookup-parts"
	// maxPartsBytes covers a page that is read whole, its decompressed copy, and one part on its way to another node.
	maxPartsBytes = 4 * segment.StreamBufferBytes
)

// locateOperation returns the address of a replica that can answer reads, or "" for this node.
var locateOperation = shardOperation[string, string]{"/shard/v1/locate", (*replica).waitForReadIndex, (*replica).getAddress}

type partsRequest struct {
	Shard   int
	TraceID model.TraceID
}

type partsHeader struct {
	Trace     model.StoredTrace
	Error     string
	IsRefused bool // The replica lacks memory.
}

type partIndex struct{ Revision, Data int }

type partResponse struct {
	Blocks []byte
	Error  string
}

func (r *replica) getAddress(_ context.Context, caller string) (string, error) {
	if self := r.node.cluster.GetSelf(); self.Name != caller {
		return self.Address, nil
	}
	return "", nil
}

// mustReadInParts reports whether a read that needs byteCount at once might never get it. Reads share three quarters of the limit with collection.
func (n *Node) mustReadInParts(byteCount int64) bool {
	return n.config.Budget != nil && byteCount > n.config.Budget.GetUsage().LimitBytes/5*2
}

func (n *Node) reserveForParts(ctx context.Context) (release func(), err error) {
	byteCount := int64(maxPartsBytes)
	if n.config.Budget != nil {
		byteCount = min(byteCount, n.config.Budget.GetUsage().LimitBytes/4)
	}
	return n.reserveMemory(ctx, byteCount)
}

// visitTraceInParts calls visit with a trace that has model.HostData.LoadBlocks.
func (n *Node) visitTraceInParts(ctx context.Context, request partsRequest, visit func(model.TraceID, model.StoredTrace) error) error {
	release, err := n.reserveForParts(ctx)
	if err != nil {
		return &model.TraceMemoryError{TraceID: request.TraceID, Cause: err}
	}
	defer release()
	address, _, err := locateOperation.run(ctx, n, request.Shard, n.cluster.GetSelf().Name)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var trace model.StoredTrace
	if address == "" {
		trace, err = n.openLocalParts(ctx, request)
	} else {
		trace, err = n.openRemoteParts(ctx, address, request)
	}
	if err != nil {
		return err
	}
	return visit(request.TraceID, trace)
}

func (n *Node) openLocalParts(ctx context.Context, request partsRequest) (model.StoredTrace, error) {
	replica := n.getReplica(request.Shard)
	if replica == nil {
		return model.StoredTrace{}, fmt.Errorf("the node no longer holds a replica of shard %d", request.Shard)
	}
	traces, err := replica.getTraces([]model.TraceID{request.TraceID}, func() ([][]model.Revision, error) {
		revisions, err := replica.store.LookupLazily(ctx, request.TraceID)
		return [][]model.Revision{revisions}, err
	})
	if err := cmp.Or(err, replica.checkOwnership(request.TraceID)); err != nil {
		return model.StoredTrace{}, err
	}
	return traces[0], nil
}

// partsStream is one end of a stream.
type partsStream struct {
	connection net.Conn
	encoder    *gob.Encoder
	decoder    *gob.Decoder
}

// newPartsStream closes connection when ctx ends.
func newPartsStream(ctx context.Context, connection net.Conn) *partsStream {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &partsStream{connection, gob.NewEncoder(connection), gob.NewDecoder(connection)}
}

// exchangeMessages sends one message and receives the next.
func (s *partsStream) exchangeMessages(sent, received any) error {
	if err := s.connection.SetDeadline(time.Now().Add(readTimeout)); err != nil {
		return err
	}
	if err := s.encoder.Encode(sent); err != nil {
		return err
	}
	return s.decoder.Decode(received)
}

// openRemoteParts returns a trace whose parts can be loaded until ctx ends.
func (n *Node) openRemoteParts(ctx context.Context, address string, request partsRequest) (model.StoredTrace, error) {
	dialCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	connection, err := n.network.DialStream(dialCtx, address, partsPath)
	if err != nil {
		return model.StoredTrace{}, err
	}
	stream := newPartsStream(ctx, connection)
	var header partsHeader
	if err := stream.exchangeMessages(request, &header); err != nil {
		return model.StoredTrace{}, fmt.Errorf("read trace %s from %s: %w", request.TraceID, address, err)
	}
	if header.IsRefused {
		cause := fmt.Errorf("%w: the coordinator at %s has no room under its --memory-limit", budget.ErrExhausted, address)
		return model.StoredTrace{}, &model.TraceMemoryError{TraceID: request.TraceID, Cause: cause}
	}
	if header.Error != "" {
		return model.StoredTrace{}, errors.New(header.Error)
	}
	for revisionIndex, revision := range header.Trace.Revisions {
		for dataIndex := range revision.Data {
			revision.Data[dataIndex].LoadBlocks = func() ([]byte, error) { return stream.fetchPart(partIndex{revisionIndex, dataIndex}) }
		}
	}
	return header.Trace, nil
}

func (s *partsStream) fetchPart(index partIndex) ([]byte, error) {
	var response partResponse
	if err := s.exchangeMessages(index, &response); err != nil {
		return nil, fmt.Errorf("read a part of a trace from %s: %w", s.connection.RemoteAddr(), err)
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	return response.Blocks, nil
}

// serveParts answers openRemoteParts, until the client closes the stream or is silent for readTimeout.
func (n *Node) serveParts(writer http.ResponseWriter, httpRequest *http.Request) {
	connection, err := transport.AcceptStream(writer, httpRequest)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(httpRequest.Context())
	defer cancel()
	stream := newPartsStream(ctx, connection)
	var request partsRequest
	if connection.SetDeadline(time.Now().Add(readTimeout)) != nil || stream.decoder.Decode(&request) != nil {
		return
	}
	release, err := n.reserveForParts(ctx)
	if err != nil {
		_ = stream.encoder.Encode(partsHeader{IsRefused: true}) // The client detects a closed stream.
		return
	}
	defer release()
	trace, err := n.openLocalParts(ctx, request)
	if err != nil {
		_ = stream.encoder.Encode(partsHeader{Error: err.Error()}) // The client detects a closed stream.
		return
	}
	for message := any(partsHeader{Trace: trace}); ; {
		var index partIndex
		if stream.exchangeMessages(message, &index) != nil {
			return
		}
		message = loadPart(&trace, index)
	}
}

func loadPart(trace *model.StoredTrace, index partIndex) partResponse {
	if uint(index.Revision) >= uint(len(trace.Revisions)) || uint(index.Data) >= uint(len(trace.Revisions[index.Revision].Data)) {
		return partResponse{Error: fmt.Sprintf("the trace has no part %d in revision %d", index.Data, index.Revision)}
	}
	data := trace.Revisions[index.Revision].Data[index.Data]
	if data.LoadBlocks == nil {
		return partResponse{Blocks: data.Blocks}
	}
	blocks, err := data.LoadBlocks()
	if err != nil {
		return partResponse{Error: err.Error()}
	}
	return partResponse{Blocks: blocks}
}
