package fragment

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/dalmora-pay/retrace/internal/encoding/checksum"
	"github.com/dalmora-pay/retrace/internal/encoding/codec"
	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
)

// PathPrefix is the start of the paths that NewHandler serves.
const PathPrefix = "/fragments/v1/"

const (
	maxReadRequestBytes = 16 << 20
	responseBufferBytes = 256 << 10
)

// NewHandler serves the requests of Holder for the node with this name. A handler returns once its request's context ends.
func (d *Disk) NewHandler(nodeName string) http.Handler {
	rejectionLog := &rate.Sometimes{Interval: 10 * time.Second}
	mux := http.NewServeMux()
	mux.Handle(PathPrefix+"append", peer.NewStreamHandler(func(stream net.Conn) error { return d.receivePiece(stream, rejectionLog) }))
	mux.HandleFunc("POST "+PathPrefix+"read", d.serveRead)
	mux.HandleFunc("POST "+PathPrefix+"put", d.servePut)
	mux.Handle("POST "+PathPrefix+"list", peerrpc.NewHandler(d.listFiles))
	mux.Handle("POST "+PathPrefix+"delete", peerrpc.NewHandler(d.deleteFiles))
	mux.Handle("POST "+PathPrefix+"verify", peerrpc.NewHandler(d.verifyFile))
	mux.Handle("POST "+PathPrefix+"trim", peerrpc.NewHandler(d.trimFile))
	return peer.RequireNode(nodeName, mux)
}

func (d *Disk) receivePiece(stream net.Conn, rejectionLog *rate.Sometimes) error {
	var encodedHeader [HeaderBytes]byte
	if _, err := io.ReadFull(stream, encodedHeader[:]); err != nil {
		return err
	}
	header, err := decodeHeader(encodedHeader[:])
	if err != nil {
		return err
	}
	transferTimer := prometheus.NewTimer(d.TransferSeconds)
	return peer.ReceiveMessage(stream, encodedHeader[:], header.Extent.Length(), func(piece []byte) bool {
		transferTimer.ObserveDuration()
		defer prometheus.NewTimer(d.SyncSeconds).ObserveDuration()
		if err = checksum.ErrCorrupt; header.hasValidBody(piece) {
			err = d.writePiece(&header, piece)
		}
		if err != nil {
			rejectionLog.Do(func() {
				d.Logger.Error("piece from a leader was not stored", "file", header.Key.String(), "error", err)
			})
		}
		return err == nil
	})
}

func appendKey(dst []byte, key Key) []byte {
	for _, field := range [...]uint64{key.LogID, key.Blob.Term, uint64(key.Blob.Number), uint64(key.Index), uint64(key.Version.Generation), uint64(key.Version.Nonce)} {
		dst = binary.AppendUvarint(dst, field)
	}
	return dst
}

func readKey(reader *codec.Reader) Key {
	return Key{
		LogID: reader.ReadUvarint(), Blob: catalog.BlobID{Term: reader.ReadUvarint(), Number: reader.ReadUvarint32()},
		Index: int(reader.ReadUvarint32()), Version: catalog.Version{Generation: reader.ReadUvarint32(), Nonce: reader.ReadUvarint32()},
	}
}

// serveRead answers a list of keys, offsets and lengths with the concatenation of those bytes.
func (d *Disk) serveRead(writer http.ResponseWriter, request *http.Request) {
	type requestedRange struct {
		key            Key
		offset, length int64
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxReadRequestBytes))
	var ranges []requestedRange
	var totalBytes int64
	reader := codec.NewReader(body)
	for reader.HasMore() {
		ranges = append(ranges, requestedRange{readKey(&reader), int64(reader.ReadUvarint32()), int64(reader.ReadUvarint32())})
		totalBytes += ranges[len(ranges)-1].length
	}
	if err != nil || reader.Finish() != nil {
		http.Error(writer, "request body is not a list of ranges", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.FormatInt(totalBytes, 10))
	files, output := fileReader{disk: d}, bufio.NewWriterSize(writer, int(min(totalBytes, responseBufferBytes)))
	defer files.close()
	for _, requested := range ranges {
		for offset, end := requested.offset, requested.offset+requested.length; offset < end; {
			chunk := output.AvailableBuffer()[:min(int64(output.Available()), end-offset)]
			if files.readAt(requested.key, offset, chunk) != nil {
				return // The client detects a short body.
			}
			_, _ = output.Write(chunk) // It fits, so only Flush can fail.
			if offset += int64(len(chunk)); output.Available() == 0 && output.Flush() != nil {
				return
			}
		}
	}
	_ = output.Flush() // The client detects a short body.
}

// servePut stores a whole file. The body is its key, the checksum of its content, and the content.
func (d *Disk) servePut(writer http.ResponseWriter, request *http.Request) {
	const maxPrefixBytes = 64
	if request.ContentLength < 0 || request.ContentLength > maxPrefixBytes+MaxFileBytes {
		http.Error(writer, "Content-Length is absent or exceeds the size of a fragment", http.StatusBadRequest)
		return
	}
	body := make([]byte, request.ContentLength)
	_, err := io.ReadFull(request.Body, body)
	reader := codec.NewReader(body)
	key, expected, content := readKey(&reader), reader.ReadFixed32(), reader.ReadBytes()
	if err == nil && (reader.Finish() != nil || checksum.Compute(content) != expected) {
		err = checksum.ErrCorrupt
	}
	if err == nil {
		err = d.putFile(key, content)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	}
}
