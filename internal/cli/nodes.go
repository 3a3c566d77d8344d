package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os/signal"
	"regexp"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/cli/config"
)

// newNodeCommand returns a command that reads its settings and calls run, which returns when ctx ends.
func newNodeCommand(name, summary string, run func(context.Context, *slog.Logger, *prometheus.Registry) error) *cobra.Command {
	var logLevel, logFormat string
	command := newCommand(name, summary, func(command *cobra.Command, _ []string) error {
		signal.Ignore(syscall.SIGPIPE) // Go otherwise ends the process at a write to standard error after its reader has exited.
		if err := config.Apply(command.Flags()); err != nil {
			return err
		}
		logger, err := newLogger(command.ErrOrStderr(), logLevel, logFormat)
		if err != nil {
			return err
		}
		// Libraries that use package log, as net/http does for a failed TLS handshake, then follow --log-format too.
		slog.SetDefault(logger)
		slog.SetLogLoggerLevel(slog.LevelWarn)
		registry := prometheus.NewRegistry()
		liveHeap := collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: regexp.MustCompile("^/gc/heap/live:bytes$")})
		registry.MustRegister(collectors.NewGoCollector(liveHeap), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		return run(command.Context(), logger, registry)
	})
	command.Long = summary + ".\n\nA flag such as --data-dir overrides the variable RETRACE_DATA_DIR, which overrides the key data-dir in --config."
	config.RegisterFileFlag(command.Flags())
	command.Flags().StringVar(&logLevel, "log-level", "info", "lowest level to log: debug, info, warn or error")
	command.Flags().StringVar(&logFormat, "log-format", "text", "format of the log on standard error: text or json")
	return command
}

func newLogger(output io.Writer, levelName, format string) (*slog.Logger, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	switch options := (&slog.HandlerOptions{Level: level}); format {
	case "text":
		return slog.New(newNodeLogHandler(slog.NewTextHandler, output, options)), nil
	case "json":
		return slog.New(newNodeLogHandler(slog.NewJSONHandler, output, options)), nil
	}
	return nil, fmt.Errorf("--log-format is %q, expected text or json", format)
}
