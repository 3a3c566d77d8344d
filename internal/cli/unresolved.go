package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

func newUnresolvedCommand() *cobra.Command {
	return newClientCommand("unresolved", "List the undeclared destinations and edge services that make traces incomplete", func(ctx context.Context, s *session) error {
		list, err := s.client.ListUnresolved(ctx)
		if err != nil {
			return err
		}
		return s.printResult(list, func() error { return terminal.PrintUnresolved(s.output, list) })
	})
}
