// Command releasedproxy is a reverse proxy on the released Go library. Its arguments are the agent's socket and the
// backend's address. It prints its own address.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"

	"github.com/dalmora-pay/retrace/sdk"
	"github.com/dalmora-pay/retrace/sdk/retracehttp"
)

func main() {
	provider := sdk.NewProvider(sdk.WithSocketPath(os.Args[1]), sdk.WithServiceName("released"))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil || provider.WaitUntilConnected(context.Background()) != nil {
		log.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: os.Args[2]})
	proxy.Transport = retracehttp.NewTransport(provider, &http.Transport{})
	fmt.Println(listener.Addr())
	log.Fatal(http.Serve(listener, retracehttp.NewHandler(provider, proxy, "proxy")))
}
