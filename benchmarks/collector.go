package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

const (
	decisionWait = 10 * time.Second

	commonConfigFormat = `
receivers: {otlp: {protocols: {grpc: {endpoint: "%s"}}}}
service: {telemetry: {logs: {level: error}, metrics: {level: none}}}`

	// Without a queue, success means that the next tier has the spans.
	hostTierConfigFormat = `
exporters: {otlp_grpc: {endpoint: "%s", tls: {insecure: true}, sending_queue: {enabled: false}}}
service: {pipelines: {traces: {receivers: [otlp], exporters: [otlp_grpc]}}}`

	// num_traces covers the traces that arrive in decisionWait at the steady rate.
	samplingTierConfigFormat = `
processors:
  tail_sampling:
    decision_wait: %s
    num_traces: 120000
    policies:
      - {name: errors, type: status_code, status_code: {status_codes: [ERROR]}}
      - {name: slow, type: latency, latency: {threshold_ms: 1000}}
exporters: {nop: {}}
service: {pipelines: {traces: {receivers: [otlp], processors: [tail_sampling], exporters: [nop]}}}`
)

// startCollector returns the running process once it accepts connections on address.
func startCollector(binary, address, config string) (*exec.Cmd, error) {
	command := exec.Command(binary, "--config=yaml:"+fmt.Sprintf(commonConfigFormat, address), "--config=yaml:"+config)
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		return nil, err
	}
	if err := waitUntil(func() error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	}); err != nil {
		stopCollector(command)
		return nil, fmt.Errorf("start the Collector: %w", err)
	}
	return command, nil
}

func stopCollector(command *exec.Cmd) {
	_ = command.Process.Kill()
	_ = command.Wait() // It reports the signal.
}

func measureCollector(ctx context.Context, binary string, duration time.Duration) ([]string, error) {
	log.Print("measuring the Collector")
	ports, releasePorts, err := localcluster.ReservePorts(2)
	if err != nil {
		return nil, err
	}
	defer releasePorts()
	hostAddress, samplingAddress := fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint("127.0.0.1:", ports[1])
	samplingTier, err := startCollector(binary, samplingAddress, fmt.Sprintf(samplingTierConfigFormat, decisionWait))
	if err != nil {
		return nil, err
	}
	defer stopCollector(samplingTier)
	hostTier, err := startCollector(binary, hostAddress, fmt.Sprintf(hostTierConfigFormat, samplingAddress))
	if err != nil {
		return nil, err
	}
	defer stopCollector(hostTier)
	send, err := newGRPCSender(ctx, hostAddress)
	if err != nil {
		return nil, err
	}
	l := &load{send: send, duration: duration, processIDs: []int{hostTier.Process.Pid, samplingTier.Process.Pid}}
	steady, err := l.measureSteady(ctx, decisionWait+5*time.Second)
	if err != nil {
		return nil, err
	}
	saturated, err := l.measureSaturated(ctx, time.Second)
	if err != nil {
		return nil, err
	}
	return []string{
		formatIngestRow("Collector, host tier", steady[0], saturated[0]),
		formatIngestRow("Collector, tail sampling tier", steady[1], saturated[1]),
	}, nil
}
