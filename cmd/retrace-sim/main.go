// Command retrace-sim runs a scenario on a cluster of real Retrace processes and checks every outcome.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dalmora-pay/retrace/internal/sim/command"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.NewRoot().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
