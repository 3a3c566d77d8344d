// Command payments runs a payment flow through Java, Python, Go and Node.js services on a local Retrace cluster, and
// prints the traces of a declined, a rejected and a slow payment. Run it from the root of the repository.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/examples/payments/stack"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

func main() {
	exitWhenDone := flag.Bool("exit", false, "exit after the sample payments")
	flag.Parse()
	log.SetFlags(0)
	if err := runExample(*exitWhenDone); err != nil {
		log.Fatal(err)
	}
}

func runExample(exitWhenDone bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if _, err := os.Stat("examples/payments"); err != nil {
		return fmt.Errorf("the working directory must be the root of the repository: %w", err)
	}
	if err := stack.CheckPrograms(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "retrace-example-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	fmt.Println("Building and starting the services. The first run downloads their dependencies.")
	if err := stack.BuildGoPrograms(ctx, ".", directory); err != nil {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: filepath.Join(directory, "retrace"),
		DataDirectory: filepath.Join(directory, "data"), HostNames: stack.ServiceNames, BufferBytes: 32 * bytesize.MB, Coordinators: 3})
	if err != nil {
		return err
	}
	defer cluster.Close()
	services, err := stack.Start(ctx, ".", directory, cluster, stack.Plugin)
	if err != nil {
		return err
	}
	defer services.Close()

	for _, query := range []string{"card=declined", "card=stolen", "ledger_delay_ms=600"} {
		if err := printPaymentTrace(ctx, services, cluster.Coordinators[0].Client, query); err != nil {
			return fmt.Errorf("payment with %s: %w", query, err)
		}
	}
	if !exitWhenDone {
		fmt.Printf("\nWeb UI          %s\nAnother payment curl -X POST '%s/checkout?card=declined'\nPress Ctrl-C to stop.\n",
			cluster.Coordinators[0].APIURL, services.ProxyURL)
		<-ctx.Done()
	}
	return nil
}

// printPaymentTrace sends a payment that a service triggers, and waits until its trace is complete.
func printPaymentTrace(ctx context.Context, services *stack.Stack, coordinator *client.Client, query string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	id, status, err := services.SendPayment(ctx, query, "")
	if err != nil {
		return err
	}
	var missing []client.Missing
	for wait.Sleep(ctx, 100*time.Millisecond) {
		trace, err := coordinator.WaitForTrace(ctx, id)
		if client.HasStatus(err, http.StatusNotFound) {
			continue
		} else if err != nil {
			return err
		}
		if missing = trace.Missing; trace.Status == client.StatusComplete {
			fmt.Printf("%-20s HTTP %d  %s  %s, %s, %d hosts\n", query, status, id, trace.Status, trace.Evidence, len(trace.Hosts))
			return nil
		}
	}
	return errors.Join(ctx.Err(), fmt.Errorf("trace %s is not complete; missing: %+v", id, missing))
}
