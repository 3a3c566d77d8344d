package receiver

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

// A misconfigured exporter gets the same refusal for every batch, and its spans must not be absent from traces that read complete.
// A stray request must not make traces incomplete either. So the start of a body that the agent cannot decode decides.

var (
	gzipMagic = []byte{0x1f, 0x8b}
	zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}
)

// recordRefusedExport records the loss of a request that was refused for its path or its headers.
func (receiver *Receiver) recordRefusedExport(writer http.ResponseWriter, request *http.Request) {
	// The deadline is best effort: not every ResponseWriter supports one.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(receiver.searchTimeout))
	var prefix [1 << 10]byte
	byteCount, _ := io.ReadFull(request.Body, prefix[:]) // Most bodies are longer or shorter.
	coding, isKnown := compressionsByName[getContentEncoding(request.Header)]
	isCompressed := !isKnown || coding != compressionNone
	if byteCount > 0 && (isCompressed || mayBeOTLP(prefix[:byteCount], false) || isMislabelled(prefix[:byteCount], false)) {
		receiver.recordUnreadableExport()
	}
}

// recordUnreadableExport follows a request of a stock SDK whose traces are unknown.
func (receiver *Receiver) recordUnreadableExport() {
	receiver.sink.ExpectStockSpans()
	receiver.sink.RecordLoss()
}

// isMislabelled reports whether a body looks like an export in another format than the declared one. It reads only the
// first byte of a usual request.
func isMislabelled(body []byte, isJSON bool) bool {
	if bytes.HasPrefix(body, gzipMagic) || bytes.HasPrefix(body, zstdMagic) {
		return true
	}
	if isJSON {
		return len(body) > 0 && mayBeOTLP(body, false) && containsProtobufSpan(body)
	}
	return bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) && mayBeOTLP(body, true)
}

func containsProtobufSpan(body []byte) (found bool) {
	searchProtobuf(bytes.NewReader(body), func(model.TraceID) { found = true })
	return found
}
