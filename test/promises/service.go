package main

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
)

// serviceSpanPrefix starts the name of each span of a service. The client does not know the timestamps of such a span.
const serviceSpanPrefix = "service "

// service is a program with a real plug-in or the Go library, which runs the commands of test/plugins/driver_test.go.
// The client starts it again after it has exited, so a tester may kill or stop it at any time.
type service struct {
	hostName  string
	arguments []string

	host *agent
	// mutex serializes the commands and the restarts.
	mutex sync.Mutex
	// process is nil until the current process has answered a command.
	process atomic.Pointer[serviceProcess]
}

type serviceProcess struct {
	*exec.Cmd
	input  io.Writer
	output *json.Decoder
}

type serviceCommand struct {
	Op         string                `json:"op"`
	Span       string                `json:"span,omitempty"`
	Kind       tracepb.Span_SpanKind `json:"kind,omitempty"`
	Parent     string                `json:"parent,omitempty"`
	Headers    map[string]string     `json:"headers,omitempty"`
	Attributes map[string]string     `json:"attributes,omitempty"`
	Count      int                   `json:"count"`
}

// getProcess starts a process unless one is running.
func (s *service) getProcess() (*serviceProcess, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if process := s.process.Load(); process != nil {
		return process, nil
	}
	command := exec.Command(s.arguments[0], s.arguments[1:]...)
	command.Env = append(os.Environ(), "RETRACE_SOCKET="+s.host.socketPath, "RETRACE_AGENT_URL="+s.host.url, "OTEL_SERVICE_NAME="+s.host.service)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start the service of host %s: %w", s.hostName, err)
	}
	process := &serviceProcess{command, input, json.NewDecoder(output)}
	if _, err := process.exchangeCommand(serviceCommand{Op: "serve"}); err != nil {
		process.kill()
		return nil, fmt.Errorf("the service of host %s did not answer its first command: %w", s.hostName, err)
	}
	s.process.Store(process)
	return process, nil
}

func (p *serviceProcess) exchangeCommand(command serviceCommand) (result map[string]string, err error) {
	if err := json.NewEncoder(p.input).Encode(command); err != nil {
		return nil, err
	}
	err = p.output.Decode(&result)
	return result, err
}

func (p *serviceProcess) kill() {
	_ = p.Process.Kill() // It may have exited.
	_ = p.Wait()
}

// runCommand fails if process has exited, also if the service has a new one.
func (s *service) runCommand(process *serviceProcess, command serviceCommand) (map[string]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, err := process.exchangeCommand(command)
	if err != nil && s.process.CompareAndSwap(process, nil) {
		process.kill()
	}
	return result, err
}

func (s *service) stop() {
	if process := s.process.Swap(nil); process != nil {
		process.kill()
	}
}

// serviceSpan is a span that a service was asked to start.
type serviceSpan struct {
	spanContent
	payload string
	started exchange
}

// runServiceVisit runs a visit with a server span and an internal span, which ends first.
func (r *request) runServiceVisit(v *visit) {
	parentID := hex.EncodeToString(v.inbound.ParentSpanID[:])
	headers := map[string]string{"traceparent": fmt.Sprintf("00-%s-%s-01", r.traceID, parentID)}
	if v.inbound.CallID != 0 {
		headers["tracestate"] = "retrace=" + v.formatBreadcrumb()
	}
	var process *serviceProcess
	runCommand := func(command serviceCommand) (result map[string]string, sent exchange) {
		var err error
		sent = exchange{Node: v.host.host, Start: r.getElapsed(), Status: http.StatusOK}
		if process == nil {
			process, err = v.service.getProcess()
		}
		if err == nil {
			result, err = v.service.runCommand(process, command)
		}
		if sent.End = r.getElapsed(); err != nil {
			sent.Status, sent.Error = 0, err.Error()
		}
		return result, sent
	}
	startSpan := func(command serviceCommand, parentID string) serviceSpan {
		payload := hex.EncodeToString(r.drawBytes(maxPayloadBytes))
		command.Op, command.Span, command.Attributes = "start", serviceSpanPrefix+payload[:16], map[string]string{payloadKey: payload}
		result, started := runCommand(command)
		content := spanContent{TraceID: r.traceID.String(), SpanID: result["span_id"], ParentSpanID: parentID, Name: command.Span, Kind: int(command.Kind)}
		return serviceSpan{content, payload, started}
	}
	endSpan := func(ended serviceSpan) {
		write := &writeEvent{exchange: ended.started, MayNotHaveStarted: ended.started.Status != http.StatusOK}
		if !write.MayNotHaveStarted {
			if _, write.exchange = runCommand(serviceCommand{Op: "end", Span: ended.Name}); write.Status != http.StatusOK {
				write.Start, write.End = ended.started.Start, ended.started.End // The host has known the visit since then.
			}
		}
		write.Spans, v.endTime = []span{ended.computeDigest(v.host.service, ended.payload)}, r.getElapsed()
		r.recordWrite(v, write)
	}

	server := startSpan(serviceCommand{Kind: tracepb.Span_SPAN_KIND_SERVER, Headers: headers}, parentID)
	if server.started.Status == http.StatusOK {
		endSpan(startSpan(serviceCommand{Kind: tracepb.Span_SPAN_KIND_INTERNAL, Parent: server.Name}, server.SpanID))
		time.Sleep(r.drawDuration(maxVisitDelay) >> r.random.IntN(4)) // A kill then finds several open visits.
	}
	endSpan(server)
}
