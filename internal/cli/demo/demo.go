// Package demo runs the sample payment services of `retrace up --demo`. Each has its own provider and agent, and they
// call each other over loopback sockets:
//
//	checkout ─HTTP─> payments ─gRPC─> fraud
//	                          ─HTTP─> card-gateway
//	                          ─gRPC─> ledger
//
// checkout triggers slow requests and card-gateway triggers failed ones. No other request is stored. card-gateway runs in two
// versions, and only the newer one fails, which the incident page finds.
package demo

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/dalmora-pay/retrace/internal/model"
)

const (
	requestInterval = 50 * time.Millisecond
	requestTimeout  = 5 * time.Second
	// One request in each slowInterval is slow. One in each canaryInterval goes to the bad version, which fails every other one.
	slowInterval   = 20
	canaryInterval = 10

	maxUnreportedTriggers = 64
)

// Options configures Run.
type Options struct {
	// SocketPaths holds the sockets of the agents, at least one. Services are assigned to them in turn.
	SocketPaths []string
	// OnTrigger receives the results of triggers, one at a time. If it falls 64 behind, further results are skipped.
	OnTrigger func(Trigger)
}

// Trigger is the result of one trigger.
type Trigger struct {
	TraceID  model.TraceID
	Name     string
	Duration time.Duration // Time that the triggering service spent on the request.
	Err      error         // Nil if the trigger was accepted.
}

// Run starts the services and sends them requests until ctx ends.
func Run(ctx context.Context, options Options) error {
	if len(options.SocketPaths) == 0 {
		return errors.New("start demo services: socket_paths is empty")
	}
	d := &deployment{socketPaths: options.SocketPaths, triggers: make(chan Trigger, maxUnreportedTriggers)}
	defer d.stopServices()
	checkoutURL := startPaymentServices(ctx, d)
	if d.err != nil && ctx.Err() == nil {
		return fmt.Errorf("start demo services: %w", d.err)
	}
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { sendRequests(ctx, checkoutURL) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case trigger := <-d.triggers:
			options.OnTrigger(trigger)
		}
	}
}

// sendRequests is the untraced client of the checkout service.
func sendRequests(ctx context.Context, checkoutURL string) {
	client := &http.Client{Transport: &http.Transport{}, Timeout: requestTimeout}
	defer client.CloseIdleConnections()
	var group sync.WaitGroup
	defer group.Wait()
	ticks := time.Tick(requestInterval)
	for payment := paymentNumber(0); ; payment++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			group.Go(func() { _ = postPayment(ctx, client, checkoutURL, payment) }) // A failure is reported by its trigger.
		}
	}
}
