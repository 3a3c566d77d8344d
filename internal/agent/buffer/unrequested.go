package buffer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/pin"
	"github.com/dalmora-pay/retrace/internal/agent/summary"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/system/durable"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

// A finished trace awaits no host, so the loss of a buffer with its late span would leave it complete. The IDs of the traces whose
// late records no leader has requested are therefore kept on disk, and the next incarnation reports a loss for each.
const (
	unrequestedFileName = "unrequested"
	// unrequestedInterval is the time between updates of the file, and the least age of its entries. A connected host has none.
	unrequestedInterval = time.Second
	incarnationBytes    = 8
	traceIDBytes        = len(model.TraceID{})
)

// unrequestedFile is the state of that file.
type unrequestedFile struct {
	content      []byte // As of the last write that was started. It is empty if there is no entry.
	hasFailed    bool   // The last write that has ended.
	result       chan error
	nextUpdateAt summary.Time
}

func (b *Buffer) getUnrequestedPath() string {
	return filepath.Join(b.options.SpillDirectory, unrequestedFileName)
}

// recoverUnrequested pins the traces that the file lists for an earlier incarnation, or continues the list of this one.
func (b *Buffer) recoverUnrequested() {
	content, err := filesystem.ReadPrefix(b.getUnrequestedPath(), int64(incarnationBytes+pin.MaxUnrequestedCount*traceIDBytes))
	if err == nil && len(content) > 0 && len(content)%traceIDBytes != incarnationBytes {
		err = fmt.Errorf("file has %d bytes, expected %d and a multiple of %d", len(content), incarnationBytes, traceIDBytes)
	}
	if b.unrequested.content = content; err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.options.Logger.Warn("the list of traces with unstored late spans is unreadable", "path", b.getUnrequestedPath(), "error", err)
	}
	if err != nil || len(content) == 0 {
		return
	}
	for id := range slices.Chunk(content[incarnationBytes:], traceIDBytes) {
		if binary.LittleEndian.Uint64(content) == b.header.incarnation {
			b.pins.RestoreUnrequested(model.TraceID(id))
			continue
		}
		b.pins.PinLostTrace(model.TraceID(id))
		b.feed.keyCache.AddTrace(model.TraceID(id).FeedKey())
	}
}

// updateUnrequested starts to write the file if that is due and its content has changed.
func (b *Buffer) updateUnrequested() {
	file := &b.unrequested
	if b.clock.Now < file.nextUpdateAt || !b.waitForUnrequested(0) {
		return
	}
	file.nextUpdateAt = b.clock.Now.Add(unrequestedInterval)
	var content []byte
	if ids := b.pins.ListUnrequested(unrequestedInterval); len(ids) > 0 {
		slices.SortFunc(ids, func(first, second model.TraceID) int { return bytes.Compare(first[:], second[:]) })
		content = binary.LittleEndian.AppendUint64(make([]byte, 0, incarnationBytes+len(ids)*traceIDBytes), b.header.incarnation)
		for _, id := range ids {
			content = append(content, id[:]...)
		}
	}
	if file.hasFailed || !bytes.Equal(content, file.content) {
		path, result := b.getUnrequestedPath(), make(chan error, 1)
		file.content, file.result = content, result
		go func() { result <- durable.WriteFile(path, content) }()
	}
}

// flushUnrequested updates the file before an exit.
func (b *Buffer) flushUnrequested() {
	b.waitForUnrequested(model.UnlimitedAge)
	b.unrequested.nextUpdateAt = 0
	b.updateUnrequested()
	b.waitForUnrequested(model.UnlimitedAge)
}

// waitForUnrequested reports whether no write of the file is running, and waits up to timeout for that.
func (b *Buffer) waitForUnrequested(timeout time.Duration) bool {
	file := &b.unrequested
	if file.result == nil {
		return true
	}
	var expired <-chan time.Time
	if len(file.result) == 0 {
		expired = time.After(timeout)
	}
	select {
	case err := <-file.result:
		if err != nil && !file.hasFailed {
			b.options.Logger.Warn("the list of traces with unstored late spans is not writable; retrying", "path", b.getUnrequestedPath(), "error", err)
		}
		file.hasFailed, file.result = err != nil, nil
		return true
	case <-expired:
		return false
	}
}
