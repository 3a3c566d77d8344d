package agent

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/internal/agent/receiver"
	"github.com/dalmora-pay/retrace/internal/agent/takeover"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp"
)

const acceptRetryDelay = 100 * time.Millisecond

// relayCall executes call in the process that has the buffer now. If that process has died, its own successor records the
// downtime as a loss.
func (a *Agent) relayCall(ctx context.Context, call *takeover.Call, sockets ...syscall.Conn) (result takeover.Result, err error) {
	conn, err := takeover.Dial(a.config.BufferDirectory)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		_ = conn.SetDeadline(time.Now().Add(takeoverTimeout)) // It fails only for a closed socket.
		_, err = conn.Exchange(call, &result, sockets...)
	}
	if err != nil {
		a.logger.Error("relaying a request to the new agent failed", "error", err)
	}
	return result, err
}

// serveTakeoverSocket accepts the calls of a successor and of a predecessor until the listener is closed.
func (a *Agent) serveTakeoverSocket() error {
	a.goroutines.Go(func() {
		for {
			accepted, err := a.listeners.takeover.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(acceptRetryDelay)
				continue
			}
			a.goroutines.Go(func() { a.serveCall(takeover.Conn{UnixConn: accepted.(*net.UnixConn)}) })
		}
	})
	return nil
}

func (a *Agent) serveCall(conn takeover.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(takeoverTimeout)) // It fails only for a closed socket.
	var call takeover.Call
	sockets, err := conn.Receive(&call)
	defer closeSockets(sockets)
	if err == nil && call.Takeover != nil {
		a.handOver(conn, *call.Takeover)
		return
	}
	var result takeover.Result
	if err == nil {
		result, err = a.executeCall(&call, sockets)
	}
	if err == nil {
		err = conn.Send(result)
	}
	if err != nil {
		a.logger.Warn("a call on the takeover socket failed", "error", err)
	}
}

func (a *Agent) executeCall(call *takeover.Call, sockets []*os.File) (result takeover.Result, err error) {
	sink := otlpSink{a}
	defer sink.FinishRequest()
	switch trigger := call.Trigger; {
	case call.Source != nil:
		spans := make([]receiver.Span, len(call.Spans))
		for index, span := range call.Spans {
			spans[index].Data, spans[index].Input = span.Data, span.Input
			if err := otlp.ValidateSpan(span.Data, &spans[index].Fields); err != nil {
				return result, err
			}
		}
		err = sink.AddSpans(call.Source, spans)
	case call.Records != nil:
		err = sink.addRecords(*call.Records)
	case trigger != nil && trigger.Related != nil:
		result.RelatedIDs = a.submitRelated(trigger.TraceID, trigger.Name, *trigger.Related)
	case trigger != nil:
		result.Outcome = a.submitTrigger(context.Background(), model.TriggerRequest{ID: trigger.ID, TraceID: trigger.TraceID, Name: trigger.Name})
	case call.ForwardRequest != nil && a.pipeline.forwarder == nil:
		err = errors.New("--forward-endpoint is not set")
	case call.ForwardRequest != nil:
		err = otlp.ScanRequest(call.ForwardRequest, a.pipeline.forwarder.AddSpan)
	case call.HasConnection && len(sockets) == 1:
		err = a.adoptConnection(sockets[0])
	default:
		err = errors.New("the call has no known field")
	}
	return result, err
}
