package command

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/sim/service"
)

// newServiceCommand returns the command that a run starts for each service that a fault will kill or pause.
func newServiceCommand() *cobra.Command {
	var keepsPriority bool
	command := &cobra.Command{
		Use: "service", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			runtime.GOMAXPROCS(1) // Further processors would only spin.
			if !keepsPriority {
				localcluster.RaisePriority()
			}
			return service.ServeParent(newLogger(command))
		},
	}
	command.Flags().BoolVar(&keepsPriority, "keep-priority", false, "as for run")
	return command
}
