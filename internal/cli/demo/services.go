package demo

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"strconv"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/trace"
)

const slowThreshold = 300 * time.Millisecond

var errIssuerUnavailable = errors.New("issuer did not answer the authorization request")

// paymentNumber is the sequence number of a request. It determines whether the request is slow or fails.
type paymentNumber int64

func (n paymentNumber) formatID() string { return fmt.Sprintf("pay_%06d", n) }

// startPaymentServices returns the URL of the checkout service.
func startPaymentServices(ctx context.Context, d *deployment) string {
	checkout := d.addService(ctx, "checkout", "3.2.0", 0)
	payments := d.addService(ctx, "payments", "5.0.1", 1)
	fraud := d.addService(ctx, "fraud", "0.9.4", 2)
	gateway := d.addService(ctx, "card-gateway", "1.4.0", 3)
	canary := d.addService(ctx, "card-gateway", "1.5.0", 3)
	ledger := d.addService(ctx, "ledger", "2.7.3", 4)

	const authorizationsPath = "/authorizations"
	authorizationsURL := d.serveHTTP(authorizationsPath, balanceRequests(
		gateway.newHTTPHandler(authorizationsPath, gateway.authorizeCard), canary.newHTTPHandler(authorizationsPath, canary.authorizeCardWithDefect)))
	steps := []operation{
		payments.connectGRPC(fraud.serveGRPC("payments.Fraud", "Score", fraud.scorePayment)),
		payments.connectHTTP(authorizationsURL),
		payments.connectGRPC(ledger.serveGRPC("payments.Ledger", "Post", ledger.postEntries)),
	}
	charge := checkout.connectHTTP(payments.serveOperation("/charges", func(ctx context.Context, payment paymentNumber) error {
		payments.simulateQuery(ctx, "INSERT", "charges", 2*time.Millisecond)
		for _, step := range steps {
			if err := step(ctx, payment); err != nil {
				return err
			}
		}
		return nil
	}))
	return checkout.serveOperation("/checkouts", func(ctx context.Context, payment paymentNumber) error {
		start := time.Now()
		checkout.simulateQuery(ctx, "SELECT", "carts", 2*time.Millisecond)
		err := charge(ctx, payment)
		if time.Since(start) > slowThreshold {
			checkout.submitTrigger(ctx, "slow", start)
		}
		return err
	})
}

// balanceRequests stands for the load balancer in front of two versions of a service.
func balanceRequests(stable, canary http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if payment, err := strconv.Atoi(path.Base(request.URL.Path)); err == nil && payment%canaryInterval == 0 {
			canary.ServeHTTP(writer, request)
		} else {
			stable.ServeHTTP(writer, request)
		}
	})
}

func (s *service) scorePayment(ctx context.Context, payment paymentNumber) error {
	s.simulateQuery(ctx, "SELECT", "risk_features", 3*time.Millisecond)
	if payment%slowInterval == slowInterval/4 {
		trace.SpanFromContext(ctx).AddEvent("feature cache miss")
		s.simulateQuery(ctx, "SELECT", "card_history", slowThreshold)
	}
	s.simulateWork(ctx, "evaluate risk model", 5*time.Millisecond, trace.WithAttributes(attribute.Int("fraud.score", rand.IntN(40))))
	return nil
}

func (s *service) authorizeCard(ctx context.Context, _ paymentNumber) error {
	s.simulateWork(ctx, "request issuer authorization", 15*time.Millisecond)
	return nil
}

func (s *service) authorizeCardWithDefect(ctx context.Context, payment paymentNumber) error {
	start := time.Now()
	err := s.authorizeCard(ctx, payment)
	if payment%(2*canaryInterval) == canaryInterval {
		s.submitTrigger(ctx, "payment_failed", start)
		return errIssuerUnavailable
	}
	return err
}

func (s *service) postEntries(ctx context.Context, _ paymentNumber) error {
	s.simulateQuery(ctx, "INSERT", "ledger_entries", 3*time.Millisecond)
	s.simulateQuery(ctx, "UPDATE", "balances", 2*time.Millisecond)
	return nil
}

func (s *service) simulateQuery(ctx context.Context, verb, table string, minDuration time.Duration) {
	s.simulateWork(ctx, verb+" "+table, minDuration, trace.WithSpanKind(trace.SpanKindClient), trace.WithAttributes(
		attribute.String("db.system.name", "postgresql"),
		attribute.String("db.operation.name", verb),
		attribute.String("db.collection.name", table),
	))
}

func (s *service) simulateWork(ctx context.Context, name string, minDuration time.Duration, options ...trace.SpanStartOption) {
	_, span := s.provider.Tracer("retrace/demo").Start(ctx, name, options...)
	defer span.End()
	time.Sleep(minDuration + rand.N(minDuration))
}
