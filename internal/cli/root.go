// Package cli defines the commands of the retrace binary (docs/cli.md).
package cli

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

// Run executes a command line and returns the exit status. Commands that run nodes stop when ctx ends.
// An empty version selects the module version.
func Run(ctx context.Context, version string, arguments []string, stdout, stderr io.Writer) int {
	if info, found := debug.ReadBuildInfo(); found && version == "" {
		version = info.Main.Version
	}
	root := newRootCommand(version)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprint(stderr, "retrace: ")
		for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
			fmt.Fprintln(stderr, terminal.Escape(strings.ReplaceAll(line, "\t", "  ")))
		}
		return 1
	}
	return 0
}

func newRootCommand(version string) *cobra.Command {
	root := &cobra.Command{
		Use:           "retrace",
		Short:         "Retrace buffers every span on its host and stores a whole trace when a request is triggered",
		Example:       "  retrace up --demo\n  retrace list --trigger slow\n  retrace get 4bf92f3577b34da6a3ce929d0e0e4736",
		Version:       version,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	addCommandGroup(root, "Run nodes:", newUpCommand(), newAgentCommand(), newCoordinatorCommand())
	addCommandGroup(root, "Work with traces:", newTriggerCommand(), newGetCommand(), newListCommand(), newMetricsCommand(), newCompareCommand(), newDeleteCommand())
	addCommandGroup(root, "Operate a cluster:", newStatusCommand(), newUnresolvedCommand(), newAdminCommand(), newRulesCommand(), newExportCommand())
	return root
}

func addCommandGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		parent.AddCommand(command)
	}
}

// newCommand returns a command that takes exactly the arguments that usage names, as in "get TRACE_ID".
func newCommand(usage, summary string, run func(command *cobra.Command, arguments []string) error) *cobra.Command {
	checkArguments := func(command *cobra.Command, arguments []string) error {
		if expected := strings.Count(usage, " "); len(arguments) != expected {
			return fmt.Errorf("got %d arguments, expected %d; usage: %s", len(arguments), expected, command.UseLine())
		}
		return nil
	}
	return &cobra.Command{Use: usage, Short: summary, Args: checkArguments, RunE: run}
}

// newParentCommand returns a command that prints help, and fails for an unknown subcommand.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	parent.AddCommand(subcommands...)
	return parent
}
