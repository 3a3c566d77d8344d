package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/config"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
)

// session is what a client command works with.
type session struct {
	client    *client.Client
	arguments []string
	output    io.Writer
	useJSON   bool
}

// printResult writes value as JSON, or calls printText.
func (s *session) printResult(value any, printText func() error) error {
	if !s.useJSON {
		return printText()
	}
	encoder := json.NewEncoder(s.output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// connectionFlags holds the flags that every client command has. Only these are also read from the environment.
type connectionFlags struct {
	url, token, tokenFile, output string
	timeout                       time.Duration
}

func newClientCommand(usage, summary string, run func(context.Context, *session) error) *cobra.Command {
	var connection connectionFlags
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.StringVar(&connection.url, "url", "http://127.0.0.1:7480", "URL of a coordinator's API (RETRACE_URL)")
	flags.StringVar(&connection.token, "token", "", "bearer token (RETRACE_TOKEN)")
	flags.StringVar(&connection.tokenFile, "token-file", "", "file whose first line is the bearer token (RETRACE_TOKEN_FILE)")
	flags.StringVarP(&connection.output, "output", "o", "text", "output format: text or json (RETRACE_OUTPUT)")
	flags.DurationVar(&connection.timeout, "timeout", time.Minute, "time limit of the command (RETRACE_TIMEOUT)")
	command := newCommand(usage, summary, func(command *cobra.Command, arguments []string) error {
		hasOnlyTokenFlag := flags.Changed("token") && !flags.Changed("token-file")
		if err := config.ApplyEnvironment(flags); err != nil {
			return err
		}
		if hasOnlyTokenFlag {
			connection.tokenFile = "" // A flag overrides a variable, so --token overrides RETRACE_TOKEN_FILE.
		}
		if connection.output != "text" && connection.output != "json" {
			return fmt.Errorf("--output is %q, expected text or json", connection.output)
		}
		apiClient, err := connection.newClient()
		if err != nil {
			return err
		}
		defer apiClient.Close()
		ctx, cancel := context.WithTimeout(command.Context(), connection.timeout)
		defer cancel()
		return addHint(run(ctx, &session{client: apiClient, arguments: arguments, output: command.OutOrStdout(), useJSON: connection.output == "json"}))
	})
	command.Flags().AddFlagSet(flags)
	return command
}

func (c connectionFlags) newClient() (*client.Client, error) {
	if !strings.Contains(c.url, "://") {
		c.url = "http://" + c.url
	}
	if c.tokenFile != "" {
		var err error
		if c.token, err = httpapi.ReadToken(c.tokenFile); err != nil {
			return nil, fmt.Errorf("read --token-file: %w", err)
		}
	}
	return client.New(c.url, strings.TrimSpace(c.token)), nil
}

// addHint names the flag that resolves a common failure.
func addHint(err error) error {
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		return fmt.Errorf("%w; start a cluster with 'retrace up', or set --url", err)
	case client.HasStatus(err, http.StatusUnauthorized):
		return fmt.Errorf("%w; set --token-file or RETRACE_TOKEN", err)
	}
	return err
}
