package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

// maxUnconfirmedCount is the number of traces that a narrow filter deletes without a confirmation.
const maxUnconfirmedCount = 100

// deletion is the result of the command delete.
type deletion struct {
	DryRun   bool             `json:"dry_run"`
	TraceIDs []client.TraceID `json:"trace_ids"`
	// PossibleMatches are not deleted. Whether they match depends on a redacted value or unreadable spans.
	PossibleMatches []client.TraceID    `json:"possible_matches,omitempty"`
	Purge           *client.PurgeResult `json:"purge,omitempty"`
	// ScanError is the message of a failed search for redacted operation names. PossibleMatches is then incomplete.
	ScanError string `json:"scan_error,omitempty"`
}

func newDeleteCommand() (command *cobra.Command) {
	var buildQuery func() (client.Query, error)
	var shouldPurge, isConfirmed bool
	result := deletion{TraceIDs: []client.TraceID{}}
	command = newClientCommand("delete [TRACE_ID...]", "Delete traces by ID, or all that match the filters", func(ctx context.Context, s *session) error {
		query, err := buildQuery()
		if err = errors.Join(err, rejectEmptyFlags(command)); err == nil {
			err = result.selectTraces(ctx, s, query, command.ErrOrStderr())
		}
		if err == nil && !result.DryRun && !isConfirmed && len(s.arguments) == 0 && isWideDeletion(query, len(result.TraceIDs)) {
			err = confirmDeletion(command.InOrStdin(), command.ErrOrStderr(), len(result.TraceIDs))
		}
		if err == nil && !result.DryRun {
			err = result.deleteTraces(ctx, s.client, shouldPurge)
		}
		var scanErr error
		if result.ScanError != "" {
			scanErr = errors.New(result.ScanError)
		}
		if err != nil && scanErr != nil {
			return errors.Join(err, scanErr)
		} else if err != nil {
			return err
		}
		err = s.printResult(result, func() error {
			_, err := fmt.Fprint(s.output, result.formatText())
			return err
		})
		if scanErr != nil {
			return errors.Join(err, scanErr)
		}
		if count := len(result.PossibleMatches); err == nil && count > 0 && !result.DryRun {
			return fmt.Errorf("%d traces may match and remain, because a value is redacted or a trace is too large "+
				"to read under --memory-limit: select them by another filter, or delete them by ID", count)
		}
		return err
	})
	command.Args, buildQuery = cobra.ArbitraryArgs, addSearchFlags(command)
	command.Flags().BoolVar(&result.DryRun, "dry-run", false, "list the traces and delete nothing")
	command.Flags().BoolVar(&shouldPurge, "purge", false, "also remove their bytes from all disks now, instead of after an hour")
	command.Flags().BoolVar(&isConfirmed, "yes", false, "confirm a deletion of more than 100 traces, or one with no --attribute, --trigger or --service")
	return extendTimeout(command)
}

// rejectEmptyFlags keeps an unset shell variable from widening a deletion.
func rejectEmptyFlags(command *cobra.Command) (err error) {
	var filters cobra.Command
	addSearchFlags(&filters)
	command.Flags().Visit(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			values = list.GetSlice()
		}
		if filters.Flags().Lookup(flag.Name) != nil && slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) == "" }) {
			err = fmt.Errorf("--%s is empty, so it would match every trace", flag.Name)
		}
	})
	return err
}

func isWideDeletion(query client.Query, traceCount int) bool {
	isNarrow := len(query.Attributes) > 0 || query.Trigger != "" || query.Service != ""
	return traceCount > maxUnconfirmedCount || traceCount > 0 && !isNarrow
}

// confirmDeletion asks only if input is a terminal, because a pipe may never deliver a line.
func confirmDeletion(input io.Reader, output io.Writer, traceCount int) error {
	if file, isFile := input.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		fmt.Fprintf(output, "Delete %d traces? This cannot be undone. Type yes to continue: ", traceCount)
		if answer, _ := bufio.NewReader(input).ReadString('\n'); strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return nil
		}
	}
	return fmt.Errorf("the filters match %d traces, and nothing was deleted: list them with --dry-run, or confirm with --yes", traceCount)
}

func (d *deletion) selectTraces(ctx context.Context, s *session, query client.Query, progressOutput io.Writer) error {
	if hasFilter := !reflect.ValueOf(query).IsZero(); hasFilter == (len(s.arguments) > 0) {
		return errors.New("expected either trace IDs or at least one filter, such as --attribute or --to")
	}
	if len(query.OtherTriggers) > 0 || len(query.OtherServices) > 0 { // Whoever means "any of them" would leave traces behind.
		return errors.New("--trigger or --service: the flag is repeated, expected one value in a deletion")
	}
	for _, argument := range s.arguments {
		id, err := client.FindTraceID(argument)
		if err != nil {
			return err
		}
		if !strings.Contains(strings.ToLower(strings.ReplaceAll(argument, "-", "")), id.String()) {
			return fmt.Errorf("trace ID %q is abbreviated or truncated, expected all 32 hexadecimal digits", argument)
		}
		d.TraceIDs = append(d.TraceIDs, id)
	}
	if len(s.arguments) > 0 {
		return nil
	}
	certain, possible, err := selectByQuery(ctx, s.client, query, progressOutput)
	d.TraceIDs, d.PossibleMatches = append(d.TraceIDs, certain...), possible
	if errors.Is(err, errOperationScan) {
		d.ScanError = err.Error()
		return nil
	}
	return err
}

func (d *deletion) deleteTraces(ctx context.Context, apiClient *client.Client, shouldPurge bool) error {
	deletedCount := 0
	for ids := range slices.Chunk(d.TraceIDs, client.MaxBatchSize) {
		if err := apiClient.DeleteTraces(ctx, ids); err != nil {
			return fmt.Errorf("deletion stopped after %d of %d traces: %w", deletedCount, len(d.TraceIDs), err)
		}
		deletedCount += len(ids)
	}
	if shouldPurge {
		purge, err := apiClient.Purge(ctx)
		if d.Purge = &purge; err != nil {
			return fmt.Errorf("%d traces are deleted, but the purge failed; repeat it with 'retrace admin purge': %w", deletedCount, err)
		}
	}
	return nil
}

func (d *deletion) formatText() string {
	var text strings.Builder
	for _, id := range d.TraceIDs {
		fmt.Fprintln(&text, id)
	}
	switch {
	case d.DryRun:
		fmt.Fprintf(&text, "Traces that would be deleted: %d.\n", len(d.TraceIDs))
	case len(d.PossibleMatches) > 0 || d.ScanError != "":
		fmt.Fprintf(&text, "Deleted traces: %d. The deletion is not complete.\n", len(d.TraceIDs))
	case d.Purge != nil:
		fmt.Fprintf(&text, "Deleted traces: %d. %s\n", len(d.TraceIDs), describePurge(*d.Purge))
	case len(d.TraceIDs) == 0:
		fmt.Fprintln(&text, "No trace matches.")
	default:
		fmt.Fprintf(&text, "Deleted traces: %d. Their bytes leave the disks after an hour, or with 'retrace admin purge'.\n", len(d.TraceIDs))
	}
	if len(d.PossibleMatches) > 0 {
		fmt.Fprintf(&text, "Not deleted, but they may match too: %v\n", d.PossibleMatches)
	}
	return text.String()
}

// describePurge names the copies that the cluster cannot know of, so that its claim holds whether or not they exist.
func describePurge(result client.PurgeResult) string {
	text := "No copy of a deleted trace remains in the cluster's storage."
	if len(result.PendingCoordinators) > 0 {
		text = "Copies remain on coordinators that did not answer, until they are back: " + terminal.Escape(strings.Join(result.PendingCoordinators, ", ")) + "."
	}
	return text + "\nA backup keeps its copies until the next 'retrace admin backup' into its directory, and an export destination keeps its own." +
		"\nNo filter finds a trace that has expired. Its spans stay on disk until their pack expires."
}

func newPurgeCommand() *cobra.Command {
	return extendTimeout(newClientCommand("purge", "Remove the bytes of deleted traces from all disks now", func(ctx context.Context, s *session) error {
		result, err := s.client.Purge(ctx)
		if err != nil {
			return err
		}
		return s.printResult(result, func() error {
			_, err := fmt.Fprintln(s.output, describePurge(result))
			return err
		})
	}))
}
