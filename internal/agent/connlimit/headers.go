package connlimit

import (
	"fmt"
	"net/http"
	"time"
)

// maxHeaderCount limits the headers of an HTTP/1 request. A parsed header takes about 100 bytes, however short it is, so a
// limit on their size alone would let a connection take ten times ListenerOptions.ConnectionBytes.
const maxHeaderCount = 100

var errTooManyHeaders = fmt.Errorf("request has more than %d headers", maxHeaderCount)

// serverHeaderRefusal starts the answer that net/http writes itself, with no handler, to headers above its size limit.
var serverHeaderRefusal = []byte("HTTP/1.1 431 Request Header Fields Too Large\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close")

// LimitHeaderCount returns a handler that refuses a request with too many headers. connection.Read does that for headers
// that take several reads.
func LimitHeaderCount(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if len(request.Header) <= maxHeaderCount {
			next.ServeHTTP(writer, request)
			return
		}
		request.Context().Value(connectionKey{}).(*connection).listener.options.OnRefusal()
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // The server must not wait for the body.
		writer.Header().Set("Connection", "close")
		http.Error(writer, errTooManyHeaders.Error(), http.StatusRequestHeaderFieldsTooLarge)
	})
}

// refuseHeaders answers a request whose headers the server is still reading, and closes the connection.
func (c *connection) refuseHeaders() {
	c.listener.options.OnRefusal()
	_, _ = fmt.Fprintf(c, "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n\r\n%s\n", errTooManyHeaders)
	_ = c.Close()
}
