package fragment

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

const (
	callTimeout = time.Minute
	// MaxInFlightBytes bounds the pieces on their way to one node, except that one of any size may be. Each has its own connection, so
	// without a bound a slow network would get more of them, at the expense of Raft and the feed. It allows 100 MB/s at 40 ms per piece.
	MaxInFlightBytes = 4 << 20
)

// Range selects the bytes of a file that Holder.Read puts into Buffer.
type Range struct {
	Key    Key
	Offset int64
	Buffer []byte
}

// Holder is the client of one node's Disk. It is safe for concurrent use.
type Holder struct {
	Name, Address string
	Network       *transport.Network
	Streams       peer.StreamPool
	InFlight      *semaphore.Weighted // Of MaxInFlightBytes.
	// Local is set if the node is this process.
	Local *Disk
}

func (h *Holder) formatPath(operation string) string {
	return PathPrefix + operation + "?node=" + url.QueryEscape(h.Name)
}

// Append returns nil once the piece is durable.
func (h *Holder) Append(ctx context.Context, header Header, body []byte) error {
	encoded := header.Append(make([]byte, 0, HeaderBytes), body)
	if h.Local != nil {
		return h.Local.writePiece(&header, encoded, body)
	}
	weight := min(header.Extent.Length(), MaxInFlightBytes)
	if err := h.InFlight.Acquire(ctx, weight); err != nil {
		return err
	}
	defer h.InFlight.Release(weight)
	return h.Streams.Send(ctx, func(ctx context.Context) (net.Conn, error) {
		return h.Network.DialStream(ctx, h.Address, h.formatPath("append"))
	}, encoded, body)
}

// Put returns nil once a new file with this content is durable.
func (h *Holder) Put(ctx context.Context, key Key, content []byte) error {
	if h.Local != nil {
		return h.Local.putFile(key, content)
	}
	ctx, cancel := context.WithTimeout(ctx, peer.GetTransferTimeout(int64(len(content))))
	defer cancel()
	prefix := binary.LittleEndian.AppendUint32(appendKey(nil, key), checksum.Compute(content))
	return h.postRequest(ctx, "put", binary.AppendUvarint(prefix, uint64(len(content))), content, func(io.Reader) error { return nil })
}

// Read fills the buffers of ranges, with zeros where the node has lost the bytes. It fails if a remote node makes no
// progress for stallTimeout.
func (h *Holder) Read(ctx context.Context, ranges []Range, stallTimeout time.Duration) error {
	if h.Local != nil {
		files := fileReader{disk: h.Local}
		defer files.close()
		for _, selected := range ranges {
			if err := files.readAt(selected.Key, selected.Offset, selected.Buffer); err != nil {
				return err
			}
		}
		return nil
	}
	var request []byte
	for _, selected := range ranges {
		request = binary.AppendUvarint(binary.AppendUvarint(appendKey(request, selected.Key), uint64(selected.Offset)), uint64(len(selected.Buffer)))
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no data for %s", stallTimeout)) })
	defer timer.Stop()
	return h.postRequest(ctx, "read", request, nil, func(response io.Reader) error {
		for _, selected := range ranges {
			for chunk := range slices.Chunk(selected.Buffer, responseBufferBytes) {
				if _, err := io.ReadFull(response, chunk); err != nil {
					return err
				}
				timer.Reset(stallTimeout)
			}
		}
		return nil
	})
}

func (h *Holder) postRequest(ctx context.Context, operation string, prefix, content []byte, readResponse func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+h.Address+h.formatPath(operation), bytes.NewReader(prefix))
	if err != nil {
		return err
	}
	if len(content) > 0 {
		request.Body, request.GetBody = io.NopCloser(io.MultiReader(request.Body, bytes.NewReader(content))), nil
		request.ContentLength += int64(len(content))
	}
	response, err := h.Network.Client().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		const maxMessageBytes = 1 << 10
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxMessageBytes))
		return fmt.Errorf("%s fragment on %s: status %d: %s", operation, h.Name, response.StatusCode, bytes.TrimSpace(message))
	}
	return readResponse(response.Body)
}

func callOperation[Request, Response any](
	ctx context.Context, h *Holder, operation string, serve func(*Disk, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if h.Local != nil {
		return serve(h.Local, ctx, request)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return peerrpc.Call[Response](ctx, h.Network.Client(), h.Address, h.formatPath(operation), request)
}

// ListFiles returns the selected files that the node has.
func (h *Holder) ListFiles(ctx context.Context, selection Selection) ([]File, error) {
	return callOperation(ctx, h, "list", (*Disk).listFiles, selection)
}

// DeleteFiles succeeds also for files that do not exist.
func (h *Holder) DeleteFiles(ctx context.Context, keys []Key) error {
	_, err := callOperation(ctx, h, "delete", (*Disk).deleteFiles, keys)
	return err
}

// VerifyFile checks the checksums of a file. ListFiles reports the result.
func (h *Holder) VerifyFile(ctx context.Context, committed Committed) error {
	_, err := callOperation(ctx, h, "verify", (*Disk).verifyFile, committed)
	return err
}

// TrimFile removes all but the committed bytes from a file of a closed blob.
func (h *Holder) TrimFile(ctx context.Context, committed Committed) error {
	_, err := callOperation(ctx, h, "trim", (*Disk).trimFile, committed)
	return err
}
