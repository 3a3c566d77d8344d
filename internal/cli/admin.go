package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/agent/rules"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/transport"
)

const movingReplicasMessage = "The change is committed. Replicas move in the background; 'retrace status' shows the progress."

func newStatusCommand() *cobra.Command {
	return newClientCommand("status", "Show coordinators, shards, hosts and trigger counts", func(ctx context.Context, s *session) error {
		status, err := s.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return s.printResult(status, func() error { return terminal.PrintStatus(s.output, status) })
	})
}

func newRulesCommand() *cobra.Command {
	return newParentCommand("rules", "Work with the agent's trigger rules",
		newCommand("check FILE", "Validate a rule file", func(command *cobra.Command, arguments []string) error {
			loaded, err := rules.Load(arguments[0])
			if err == nil {
				command.Printf("%s is valid (rules: %d).\n", arguments[0], len(loaded))
			}
			return err
		}))
}

func newAdminCommand() *cobra.Command {
	return newParentCommand("admin", "Create credentials, create a cluster and change its members and settings",
		newCredentialsCommand(),
		newInitCommand(),
		newSplitCommand(),
		newSettingsCommand(),
		newClientCommand("add CLUSTER_ADDRESS", "Add a running coordinator", func(ctx context.Context, s *session) error {
			return s.confirmResult(s.client.AddCoordinator(ctx, s.arguments[0]), movingReplicasMessage)
		}),
		newClientCommand("remove NAME", "Move the replicas of a coordinator to the others and remove it", func(ctx context.Context, s *session) error {
			return s.confirmResult(s.client.RemoveCoordinator(ctx, s.arguments[0]), movingReplicasMessage)
		}),
		newClientCommand("replace NAME CLUSTER_ADDRESS", "Move the replicas of a coordinator to a new, running one", func(ctx context.Context, s *session) error {
			return s.confirmResult(s.client.ReplaceCoordinator(ctx, s.arguments[0], s.arguments[1]), movingReplicasMessage)
		}),
		newClientCommand("decommission HOST", "Remove a host whose agent will not return from the registry", func(ctx context.Context, s *session) error {
			return s.confirmResult(s.client.DecommissionHost(ctx, s.arguments[0]), "The host is decommissioned.")
		}),
		newForceRecoveryCommand(),
		newBackupCommand(), newVerifyBackupCommand(), newRestoreCommand(), newPurgeCommand(),
	)
}

// confirmResult returns err, or prints message if it is nil.
func (s *session) confirmResult(err error, message string) error {
	if err != nil {
		return err
	}
	return s.printResult(map[string]string{"message": message}, func() error {
		_, err := fmt.Fprintln(s.output, message)
		return err
	})
}

func newInitCommand() *cobra.Command {
	var shardCount, replicaCount int
	var ifNeeded bool
	command := newClientCommand("init", "Create the cluster, once, from the running coordinators in --peers", func(ctx context.Context, s *session) error {
		err := s.client.Initialize(ctx, shardCount, replicaCount)
		if ifNeeded && client.HasStatus(err, http.StatusConflict) {
			return s.confirmResult(nil, "The cluster already exists.")
		}
		return s.confirmResult(err, "The cluster is created.")
	})
	command.Flags().IntVar(&shardCount, "shards", 0, "count of shards, which 'split' can double later (default: 4 per coordinator)")
	command.Flags().IntVar(&replicaCount, "replicas", 0, "replicas per shard (default: 3, or the count of coordinators if that is lower)")
	command.Flags().BoolVar(&ifNeeded, "if-needed", false, "succeed if the cluster already exists")
	return command
}

func newSplitCommand() *cobra.Command {
	return newClientCommand("split SHARD_COUNT", "Double the count of shards to SHARD_COUNT", func(ctx context.Context, s *session) error {
		shardCount, err := strconv.Atoi(s.arguments[0])
		if err != nil {
			return fmt.Errorf("SHARD_COUNT is %q, expected an integer", s.arguments[0])
		}
		return s.confirmResult(s.client.SplitShards(ctx, shardCount), fmt.Sprintf("The cluster has %d shards. Start the next backup in a new directory.", shardCount))
	})
}

func newForceRecoveryCommand() *cobra.Command {
	var acceptDataLoss bool
	command := newClientCommand("force-recovery", "Restart shards that wait for a coordinator which will not return", func(ctx context.Context, s *session) error {
		recoveries, err := s.client.ForceRecovery(ctx, acceptDataLoss)
		if err != nil {
			return err
		}
		return s.printResult(map[string]any{"groups": recoveries}, func() error { return printRecoveries(s.output, recoveries) })
	})
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false, "also recover from a minority of replicas, which may lose accepted triggers and stored traces, and give up segments that no replica holds")
	return command
}

func printRecoveries(output io.Writer, recoveries []client.Recovery) error {
	table, warning := terminal.NewTable(output, "GROUP", "ACTION", "SOURCE", "LOST BYTES", "LAST WRITE"), ""
	for _, recovery := range recoveries {
		lostBytes, lastWrite := strconv.FormatInt(recovery.LostBytes, 10), ""
		if recovery.LossUnknown {
			warning = "If a disk was lost or restored from a copy, traces stored after LAST WRITE are gone and cannot be counted.\n"
			if lostBytes = "at least " + lostBytes; recovery.LostBytes == 0 {
				lostBytes = "unknown"
			}
		}
		if !recovery.LastWriteAt.IsZero() {
			lastWrite = recovery.LastWriteAt.UTC().Format(time.RFC3339)
		}
		table.AddRow(recovery.Group, recovery.Action, recovery.Source, lostBytes, lastWrite)
	}
	if err := table.Flush(); err != nil {
		return err
	}
	if slices.ContainsFunc(recoveries, func(recovery client.Recovery) bool {
		return recovery.Action == "rebuilt" || recovery.Action == "recreated"
	}) {
		warning += "Deletions and changes of the settings that had not reached SOURCE are undone. " +
			"Check the redaction in 'retrace admin settings get', and repeat recent deletions.\n" +
			"If the metadata group is among them, new agents collect nothing until 'retrace admin settings set' includes the key redaction.\n"
	}
	_, err := io.WriteString(output, warning)
	return err
}

func newCredentialsCommand() *cobra.Command {
	var validDays uint16
	command := newCommand("credentials DIRECTORY", "Create the certificates and API tokens of a cluster", func(command *cobra.Command, arguments []string) error {
		if validDays == 0 {
			return errors.New("--valid-days is 0, expected at least 1")
		}
		if err := transport.CreateCertificates(arguments[0], time.Duration(validDays)*24*time.Hour); err != nil {
			return err
		}
		coordinatorDirectory := filepath.Join(arguments[0], string(transport.RoleCoordinator))
		agentDirectory := filepath.Join(arguments[0], string(transport.RoleAgent))
		err := errors.Join(
			httpapi.CreateToken(httpapi.ScopeRead, coordinatorDirectory),
			httpapi.CreateToken(httpapi.ScopeAdmin, coordinatorDirectory),
			httpapi.CreateToken(httpapi.ScopeMetrics, coordinatorDirectory, agentDirectory),
			httpapi.CreateToken(httpapi.ScopeTrigger, coordinatorDirectory, agentDirectory),
		)
		if err == nil {
			command.Printf("Copy %s to each coordinator and %s to each agent, and pass it as --credentials-dir.\n", coordinatorDirectory, agentDirectory)
			command.Printf("The API tokens are read.token, trigger.token, metrics.token and admin.token in %s.\n", coordinatorDirectory)
		}
		return err
	})
	command.Flags().Uint16Var(&validDays, "valid-days", 3650, "lifetime of the certificates")
	return command
}
