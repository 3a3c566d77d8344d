package cli

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/demo"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/localcluster"
)

// runDemo runs the sample services until ctx ends.
func runDemo(ctx context.Context, output io.Writer, cluster *localcluster.Cluster) error {
	printer := demoPrinter{output: output, coordinator: cluster.Coordinators[0], printedNames: map[string]bool{}}
	options := demo.Options{OnTrigger: func(trigger demo.Trigger) { printer.printTrigger(ctx, trigger) }}
	for _, node := range cluster.Agents {
		options.SocketPaths = append(options.SocketPaths, node.SocketPath)
	}
	fmt.Fprintf(output, "Sample services are running. Every request is traced; only slow and failed ones are triggered and stored.\n"+
		"One of them has a bad version. %s/incident finds it.\n\n", printer.coordinator.APIURL)
	if err := demo.Run(ctx, options); err != nil && ctx.Err() == nil {
		return fmt.Errorf("run the demo: %w", err)
	}
	return nil
}

// demoPrinter prints a line for each stored trace, and the waterfall of the first one with each trigger name.
type demoPrinter struct {
	coordinator  *localcluster.Node
	mutex        sync.Mutex // Guards the fields below.
	output       io.Writer
	printedNames map[string]bool
}

func (p *demoPrinter) printTrigger(ctx context.Context, trigger demo.Trigger) {
	var trace *client.Trace
	err := trigger.Err
	if err == nil {
		trace, err = p.coordinator.Client.WaitForTrace(ctx, trigger.TraceID)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && !p.printedNames[trigger.Name] {
		p.printedNames[trigger.Name] = true
		fmt.Fprintln(p.output)
		err = terminal.PrintTrace(p.output, trace)
		fmt.Fprintln(p.output)
	}
	if err == nil {
		fmt.Fprintf(p.output, "%-16s %8s  %-10s  %d hosts  %s/traces/%s\n",
			trigger.Name, terminal.FormatDuration(trigger.Duration), trace.Status, len(trace.Hosts), p.coordinator.APIURL, trace.TraceID)
	} else if ctx.Err() == nil {
		fmt.Fprintf(p.output, "%-16s %s: %v\n", trigger.Name, trigger.TraceID, err)
	}
}
