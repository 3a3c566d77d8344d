package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/api"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

func newSettingsCommand() *cobra.Command {
	return newParentCommand("settings", "Read or change the settings that all nodes share",
		newClientCommand("get", "Print the settings as YAML, or as JSON with -o json", printSettings), newSetSettingsCommand())
}

func printSettings(ctx context.Context, s *session) error {
	current, err := s.client.GetSettings(ctx)
	if err != nil {
		return err
	}
	return s.printResult(current, func() error { return settings.WriteYAML(s.output, current) })
}

func newSetSettingsCommand() (command *cobra.Command) {
	const summary = "Replace the settings that a YAML or JSON file names (- reads standard input)"
	var allowWeakerRedaction bool
	command = newClientCommand("set FILE", summary, func(ctx context.Context, s *session) error {
		update, err := readSettingsUpdate(s.arguments[0], command.InOrStdin(), func() (json.RawMessage, error) { return s.client.GetSettings(ctx) })
		if err != nil {
			return err
		}
		commit := s.client.UpdateSettings
		if allowWeakerRedaction {
			commit = s.client.UpdateSettingsAllowingWeakerRedaction
		}
		updated, err := commit(ctx, update)
		if err != nil {
			return err
		}
		return s.printResult(updated, func() error { return printSettingsChanges(s.output, updated) })
	})
	command.Flags().BoolVar(&allowWeakerRedaction, "allow-weaker-redaction", false, "allow the file to remove redacted keys, patterns or card numbers")
	return command
}

func printSettingsChanges(output io.Writer, updated json.RawMessage) error {
	var result struct {
		settings.Version
		Changes []string `json:"changes"`
	}
	if err := json.Unmarshal(updated, &result); err != nil {
		return err
	}
	for index, change := range result.Changes {
		result.Changes[index] = terminal.Escape(change)
	}
	if len(result.Changes) == 0 {
		result.Changes = []string{"No value has changed."}
	}
	_, err := fmt.Fprintf(output, "%s\nSettings revision %d is committed. 'retrace status' shows the revision of each node.\n",
		strings.Join(result.Changes, "\n"), result.Revision)
	return err
}

func readSettingsUpdate(path string, standardInput io.Reader, fetchCurrent func() (json.RawMessage, error)) (_ json.RawMessage, err error) {
	var document []byte
	if path == "-" {
		document, err = io.ReadAll(io.LimitReader(standardInput, settings.MaxBytes+1))
	} else {
		document, err = filesystem.ReadPrefix(path, settings.MaxBytes+1)
	}
	if err != nil {
		return nil, fmt.Errorf("read settings: %w", err)
	}
	update, err := api.ParseSettings(document, func() (current *settings.Settings, err error) {
		encoded, err := fetchCurrent()
		if err == nil {
			current = new(settings.Settings)
			err = json.Unmarshal(encoded, current)
		}
		return current, err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return json.Marshal(update)
}
