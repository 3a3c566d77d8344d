package transport

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// IsLoopback reports whether address, with or without a port, is localhost or a loopback IP address.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.IsLoopback()
	}
	return strings.EqualFold(host, "localhost")
}

// NewHTTPServer returns a server with header limits that rejects a browser's cross-origin writes.
// loopbackOnly says that the loopback address is the listener's only access control. The server then also rejects
// other Host headers, which stops a web page from reading responses through DNS rebinding.
func NewHTTPServer(handler http.Handler, loopbackOnly bool) *http.Server {
	if loopbackOnly {
		handler = requireLoopbackHost(handler)
	}
	return &http.Server{
		Handler:           http.NewCrossOriginProtection().Handler(handler),
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       serverIdleTimeout,
		MaxHeaderBytes:    maxHeaderBytes,
	}
}

func requireLoopbackHost(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !IsLoopback(request.Host) {
			message := fmt.Sprintf("Host header %q is not a loopback address, and the listener has no credentials", request.Host)
			http.Error(writer, message, http.StatusForbidden)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
