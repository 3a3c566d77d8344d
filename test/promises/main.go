// Command promises checks a running Retrace cluster against docs/guarantees.md, from the outside.
//
//	promises record --file FILE --coordinator URL... --agent HOST,URL[,SOCKET]... [flags]
//	promises check [--fault KIND,START,END[,HOST...]]... FILE...
//
// "record" sends spans and triggers, reads traces from every coordinator, and writes each request and response to
// FILE. It injects no fault. "check" compares records with the promises and exits with status 1 after any violation.
//
// The program uses only the HTTP API and the public Go library. It shares no logic with the server or the simulator,
// so that one mistake cannot hide in both.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

func main() {
	err := errors.New("usage: promises record --help | promises check --help")
	switch {
	case len(os.Args) > 2 && os.Args[1] == "record":
		err = runRecordCommand(os.Args[2:])
	case len(os.Args) > 2 && os.Args[1] == "check":
		err = runCheckCommand(os.Args[2:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runRecordCommand(arguments []string) error {
	var config clientConfig
	flags := flag.NewFlagSet("record", flag.ExitOnError)
	flags.StringVar(&config.recordPath, "file", "record.jsonl.gz", "`path` of the record")
	flags.Uint64Var(&config.seed, "seed", 1, "selects the requests and their trace IDs; use a new one for each client of a cluster")
	flags.UintVar(&config.requestsPerSecond, "rate", 100, "requests per second")
	flags.Float64Var(&config.otlpShare, "otlp-share", defaultOTLPShare, "share of the requests that have stock SDKs or plug-ins")
	flags.UintVar(&config.backgroundBytesPerSecond, "background-rate", 0, "`bytes` per second of untriggered spans for the first agent, so that its buffer wraps")
	flags.DurationVar(&config.duration, "duration", time.Minute, "time in which requests start")
	flags.DurationVar(&config.spanClockOffset, "span-clock-offset", 0, "error of the spans' timestamps")
	flags.DurationVar(&config.drainTimeout, "drain-timeout", 90*time.Second, "time after --duration in which traces must finish and pins must be released")
	flags.Func("coordinator", "API `URL` of a coordinator (repeatable)", func(url string) error {
		config.coordinatorURLs = append(config.coordinatorURLs, url)
		return nil
	})
	flags.Func("agent", "`HOST,URL[,SOCKET]` of an agent; the Go library uses those with a socket (repeatable)", func(value string) error {
		host, rest, found := strings.Cut(value, ",")
		if !found {
			return errors.New("expected HOST,URL[,SOCKET]")
		}
		url, socketPath, _ := strings.Cut(rest, ",")
		config.agents = append(config.agents, agentAddress{host: host, url: url, socketPath: socketPath})
		return nil
	})
	flags.UintVar(&config.stormPerSecond, "storm-rate", 0, "further triggers per second, each of a trace with one span, so that the cluster defers some")
	flags.BoolVar(&config.deletesTraces, "delete", false, "delete some of the traces while they are collected")
	flags.Func("export-address", "`HOST:PORT` on which to receive the cluster's OTLP/HTTP export", func(address string) (err error) {
		config.exportListener, err = net.Listen("tcp", address)
		return err
	})
	flags.Func("service", "`HOST,COMMAND` of a program in test/plugins/testdata that serves calls on the queue of that agent (repeatable)", func(value string) error {
		host, command, found := strings.Cut(value, ",")
		if !found {
			return errors.New("expected HOST,COMMAND")
		}
		config.services = append(config.services, &service{hostName: host, arguments: []string{"sh", "-c", "exec " + command}})
		return nil
	})
	for name, token := range map[string]*string{"read": &config.readToken, "trigger": &config.triggerToken, "admin": &config.adminToken} {
		flags.Func(name+"-token-file", "`path` of the "+name+" token", func(path string) error {
			content, err := os.ReadFile(path)
			*token, _, _ = strings.Cut(string(content), "\n")
			return err
		})
	}
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if len(config.agents) == 0 || len(config.coordinatorURLs) == 0 {
		return errors.New("record requires at least one --agent and one --coordinator")
	}
	return newClient(config).recordRun(context.Background())
}

func runCheckCommand(arguments []string) error {
	var faults []event
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	flags.Func("fault", "`KIND,START,END[,HOST...]` of an injected fault (repeatable). KIND is partition, outage, power_loss or upgrade, the times "+
		"are Unix seconds, and a HOST may contain *. With no HOST, it is a fault of coordinators.", func(text string) error {
		fault, err := parseFault(text)
		faults = append(faults, event{Fault: fault})
		return err
	})
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	if flags.NArg() == 0 {
		return errors.New("check requires at least one FILE")
	}
	var failures []error
	encoder := json.NewEncoder(os.Stdout)
	for _, path := range flags.Args() {
		events, err := readRecord(path)
		if err != nil {
			return err
		}
		result := checkRecord(append(events, faults...))
		if err := encoder.Encode(result); err != nil {
			return err
		}
		if len(result.Violations) > 0 {
			failures = append(failures, fmt.Errorf("record %s has %d kinds of violation", path, len(result.Violations)))
		}
	}
	return errors.Join(failures...)
}
