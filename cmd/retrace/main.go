// Command retrace runs the nodes of a Retrace cluster and is its command-line client.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/cli"
)

// version is set in release builds with -ldflags "-X main.version=v1.2.3".
var version string

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := cli.Run(ctx, version, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}
