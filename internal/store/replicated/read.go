package replicated

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/peer"
	"github.com/dalmora-pay/retrace/internal/store/segment"
)

// maxOpenFileCount bounds the descriptors of one packReader.
const maxOpenFileCount = 64

type packReader struct {
	backend *Backend
	files   map[catalog.PackID]*os.File
}

// NewReader returns a reader that tries the local disk first and then the peers.
func (b *Backend) NewReader() segment.PackReader {
	return &packReader{b, make(map[catalog.PackID]*os.File)}
}

// GetReadConcurrency returns the number of readers that one batch should use.
func (*Backend) GetReadConcurrency() int { return 1 }

// Read also tries bytes that are not held, because most pages of a damaged segment are valid.
func (r *packReader) Read(ctx context.Context, id catalog.PackID, offset int64, buffer []byte, decode func([]byte) error) error {
	localErr := r.readLocal(id, offset, buffer)
	if localErr == nil {
		if localErr = decode(buffer); localErr == nil {
			return nil
		}
	}
	extent := catalog.Extent{Start: offset, End: offset + int64(len(buffer))}
	if r.backend.disk.getState(id).held.Contains(extent) {
		// The segment may have arrived after the first read.
		r.Close()
		if r.readLocal(id, offset, buffer) == nil && decode(buffer) == nil {
			return nil
		}
		r.backend.disk.markSuspect(id)
	}
	peerErr := r.backend.Peers.FetchFromAny(ctx, formatRangePath(id, extent), peer.GetTransferTimeout(extent.Length()), decode)
	if peerErr != nil {
		return fmt.Errorf("read %d bytes at offset %d of pack %s: %w", len(buffer), offset, id, errors.Join(localErr, peerErr))
	}
	return nil
}

func (r *packReader) readLocal(id catalog.PackID, offset int64, buffer []byte) (err error) {
	file := r.files[id]
	if file == nil {
		if len(r.files) == maxOpenFileCount {
			r.Close()
		}
		if file, err = os.Open(r.backend.disk.getPath(id, packSuffix)); err != nil {
			return err
		}
		r.files[id] = file
	}
	_, err = file.ReadAt(buffer, offset)
	return err
}

// Close closes the open files. The reader stays usable.
func (r *packReader) Close() {
	for _, file := range r.files {
		file.Close()
	}
	clear(r.files)
}

func formatRangePath(id catalog.PackID, extent catalog.Extent) string {
	return fmt.Sprintf("/packs/%s?offset=%d&length=%d", id, extent.Start, extent.Length())
}

// serveRange sends bytes of a pack file as they are. The client verifies them.
func (b *Backend) serveRange(writer http.ResponseWriter, request *http.Request) {
	id, idErr := catalog.ParsePackID(request.PathValue("pack"))
	offset, offsetErr := strconv.ParseUint(request.FormValue("offset"), 10, 31)
	length, lengthErr := strconv.ParseUint(request.FormValue("length"), 10, 31)
	if err := errors.Join(idErr, offsetErr, lengthErr); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	file, err := os.Open(b.disk.getPath(id, packSuffix))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusNotFound)
		return
	}
	defer file.Close()
	status, err := file.Stat()
	if err == nil {
		_, err = file.Seek(int64(offset), io.SeekStart)
	}
	if err != nil || status.Size() < int64(offset+length) {
		http.Error(writer, "the pack file does not have this range", http.StatusNotFound)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("Content-Length", strconv.FormatUint(length, 10))
	_, _ = io.CopyN(writer, file, int64(length)) // The client detects a short body.
}
