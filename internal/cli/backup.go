package cli

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dalmora-pay/retrace/internal/cli/terminal"
	"github.com/dalmora-pay/retrace/internal/store/backup"
	"github.com/dalmora-pay/retrace/internal/system/wait"
)

const progressInterval = 2 * time.Second

// extendTimeout raises the default of --timeout for a command whose work grows with the stored data.
func extendTimeout(command *cobra.Command) *cobra.Command {
	flag := command.Flags().Lookup("timeout")
	flag.DefValue = "24h0m0s"
	_ = flag.Value.Set(flag.DefValue) // The text is valid.
	return command
}

func formatByteCount(count int64) string { return humanize.Bytes(uint64(count)) }

// printProgress prints one result of describe per progressInterval, unless it is empty, until stop is called.
func printProgress(ctx context.Context, output io.Writer, describe func() string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var printer sync.WaitGroup
	printer.Go(func() {
		for wait.Sleep(ctx, progressInterval) {
			if line := describe(); line != "" {
				fmt.Fprintln(output, line)
			}
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

func printByteProgress(ctx context.Context, output io.Writer, progress *backup.Progress) (stop func()) {
	return printProgress(ctx, output, func() string {
		doneBytes, totalBytes := progress.DoneBytes.Load(), progress.TotalBytes.Load()
		if totalBytes == 0 {
			return ""
		}
		return fmt.Sprintf("%s of %s (%d%%)", formatByteCount(doneBytes), formatByteCount(totalBytes), 100*doneBytes/totalBytes)
	})
}

func newBackupCommand() (command *cobra.Command) {
	command = newClientCommand("backup DIRECTORY", "Create or update a backup of all stored traces", func(ctx context.Context, s *session) error {
		if err := waitForBacklog(ctx, s.client, command.ErrOrStderr()); err != nil {
			return err
		}
		var progress backup.Progress
		stop := printByteProgress(ctx, command.ErrOrStderr(), &progress)
		result, err := backup.Create(ctx, s.client, s.arguments[0], &progress)
		if stop(); err != nil {
			return err
		}
		return s.printResult(result, func() error {
			_, err := fmt.Fprintf(s.output, "The backup has every trace that was stored at %s: %s, of which %s were copied now.\n",
				result.TakenAt.Format(time.RFC3339), formatByteCount(result.TotalBytes), formatByteCount(result.CopiedBytes))
			return err
		})
	})
	return extendTimeout(command)
}

func newVerifyBackupCommand() (command *cobra.Command) {
	command = newClientCommand("verify-backup DIRECTORY", "Check every checksum of a backup; needs no cluster", func(ctx context.Context, s *session) error {
		var progress backup.Progress
		stop := printByteProgress(ctx, command.ErrOrStderr(), &progress)
		result, err := backup.Verify(ctx, s.arguments[0], &progress)
		if stop(); err != nil {
			return err
		}
		return s.printResult(result, func() error {
			_, err := fmt.Fprintf(s.output, "All checksums are valid in the backup from %s: %d files with %s.\n",
				result.TakenAt.Format(time.RFC3339), result.Files, formatByteCount(result.TotalBytes))
			return err
		})
	})
	return extendTimeout(command)
}

func newRestoreCommand() (command *cobra.Command) {
	var isDryRun bool
	command = newClientCommand("restore DIRECTORY", "Add the traces of a backup to a running cluster", func(ctx context.Context, s *session) error {
		var destination backup.Destination
		if !isDryRun {
			destination = s.client
		}
		var progress backup.Progress
		stop := printByteProgress(ctx, command.ErrOrStderr(), &progress)
		result, err := backup.Restore(ctx, destination, s.arguments[0], &progress)
		if stop(); err != nil {
			return err
		}
		return s.printResult(result, func() error { return printRestoreResult(s.output, &result, isDryRun) })
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only verify the backup and report what it holds; needs no cluster")
	return extendTimeout(command)
}

func printRestoreResult(output io.Writer, result *backup.RestoreResult, isDryRun bool) error {
	text := fmt.Sprintf("The backup of cluster %s from %s holds %d traces (%s).\n",
		terminal.Escape(result.ClusterID), result.TakenAt.Format(time.RFC3339), result.Traces, formatByteCount(result.TotalBytes))
	if result.Traces > 0 {
		text += fmt.Sprintf("They were triggered from %s to %s.\n", result.FirstAcceptedAt.Format(time.RFC3339), result.LastAcceptedAt.Format(time.RFC3339))
	}
	if result.UnfinishedTraces > 0 {
		text += fmt.Sprintf("%d were still being collected, and are restored as incomplete.\n", result.UnfinishedTraces)
	}
	outcome := fmt.Sprintf("Restored %d traces", result.AddedTraces)
	if result.RepairedTraces > 0 {
		outcome += fmt.Sprintf(", and repaired %d that lacked a part of the backup", result.RepairedTraces)
	}
	switch {
	case isDryRun:
		text += "All checksums are valid. Nothing was restored.\n"
	case result.AddedTraces+result.RepairedTraces < result.Traces:
		text += outcome + ". The cluster already had the others, or has deleted them.\n"
	default:
		text += outcome + ".\n"
	}
	_, err := io.WriteString(output, text)
	return err
}
