package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/cli/terminal"
)

func newListCommand() *cobra.Command {
	var buildQuery func() (client.Query, error)
	var order, pageToken string
	var limit int
	var readTime time.Duration
	command := newClientCommand("list", "Search stored traces", func(ctx context.Context, s *session) error {
		query, err := buildQuery()
		if err != nil {
			return err
		}
		query.Order, query.Limit, query.PageToken = order, limit, pageToken
		query.ReadTime = readTime
		page, err := s.client.ListTraces(ctx, query)
		if err != nil {
			return err
		}
		return s.printResult(page, func() error { return terminal.PrintPage(s.output, page) })
	})
	buildQuery = addSearchFlags(command)
	command.Flags().StringVar(&order, "order", client.OrderNewest, "which traces come first: newest or slowest")
	command.Flags().IntVar(&limit, "limit", 20, "page size, at most 1000")
	command.Flags().StringVar(&pageToken, "page-token", "", "continue after the page that printed this token")
	command.Flags().Var((*durationValue)(&readTime), "read-time", "time after which a search that reads spans returns what it has, at most 50s; 0s selects 10s")
	return command
}

// addSearchFlags adds the filters of a search to command. Call buildQuery once the flags are parsed.
func addSearchFlags(command *cobra.Command) (buildQuery func() (client.Query, error)) {
	var query client.Query
	var from, to string
	var triggers, services []string
	var onlyConfirmedLoss bool
	flags := command.Flags()
	flags.StringVar(&from, "from", "", "earliest trigger time: RFC 3339, or an age such as 15m")
	flags.StringVar(&to, "to", "", "end of the trigger times: RFC 3339, or an age such as 5m")
	flags.StringVarP(&query.TraceQL, "query", "q", "", "TraceQL that has to select a span, such as '{ .payment.id = 42 }'")
	flags.StringArrayVar(&triggers, "trigger", nil, "trigger name; repeatable, and a trace needs all")
	flags.StringArrayVar(&services, "service", nil, "service that took part; repeatable; errors and durations are then those of the spans of the first")
	flags.StringVar(&query.Operation, "operation", "", "name of an entry span of --service; errors and durations are then those of that span")
	flags.StringVar(&query.Status, "status", "", "collecting, complete or incomplete")
	flags.StringVar(&query.Gap, "gap", "", "what the trace's own records show to be absent: none, suspected or confirmed")
	flags.BoolVar(&onlyConfirmedLoss, "confirmed-loss", false, "a stored record proves that spans are absent; =false selects the other traces")
	flags.BoolVar(&query.HasError, "has-error", false, "some span has status ERROR")
	flags.Var((*durationValue)(&query.MinDuration), "min-duration", "shortest duration of the trace, or of the longest span of --service or --operation")
	flags.Var((*durationValue)(&query.MaxDuration), "max-duration", "longest such duration")
	flags.StringArrayVar(&query.Attributes, "attribute", nil, "KEY=VALUE, for any key; repeatable")
	for _, name := range []string{"from", "to", "query", "operation", "status", "gap", "confirmed-loss", "has-error", "min-duration", "max-duration"} {
		flag := flags.Lookup(name)
		flag.Value = &singleValue{Value: flag.Value}
	}
	return func() (client.Query, error) {
		query.Trigger, query.OtherTriggers = splitFirst(triggers)
		query.Service, query.OtherServices = splitFirst(services)
		if flags.Changed("confirmed-loss") {
			query.ConfirmedLoss = &onlyConfirmedLoss
		}
		err := errors.Join(parseTimeFlag("from", from, &query.From), parseTimeFlag("to", to, &query.To))
		if err != nil {
			return query, err
		}
		// client.Query omits a zero value, which would silently widen the search.
		switch {
		case flags.Changed("has-error") && !query.HasError:
			err = errors.New("--has-error=false is not supported: no filter selects the traces without an error")
		case flags.Changed("max-duration") && query.MaxDuration == 0:
			err = errors.New("--max-duration is 0, expected a positive duration")
		case to != "" && query.To.IsZero():
			err = fmt.Errorf("--to is %q, expected a later time", to)
		}
		return query, err
	}
}

func splitFirst(values []string) (first string, others []string) {
	if len(values) == 0 {
		return "", nil
	}
	return values[0], values[1:]
}

// singleValue is a pflag.Value that refuses a second value, which would otherwise replace the first.
type singleValue struct {
	pflag.Value
	isSet bool
}

func (value *singleValue) Set(text string) error {
	if value.isSet {
		return errors.New("the flag is repeated, expected one value")
	}
	value.isSet = true
	return value.Value.Set(text)
}

// durationValue is a pflag.Value with the syntax of client.ParseDuration.
type durationValue time.Duration

func (value *durationValue) Set(text string) (err error) {
	*(*time.Duration)(value), err = client.ParseDuration(text)
	return err
}

func (value *durationValue) String() string { return time.Duration(*value).String() }

func (*durationValue) Type() string { return "duration" }

func parseTimeFlag(name, text string, target *time.Time) error {
	if text == "" {
		return nil
	}
	if age, err := client.ParseDuration(strings.TrimPrefix(text, "-")); err == nil {
		*target = time.Now().Add(-age)
	} else if target.UnmarshalText([]byte(strings.TrimSpace(text))) != nil {
		return fmt.Errorf("--%s is %q, expected a time such as 2027-01-08T10:00:00Z or an age such as 15m", name, text)
	}
	return nil
}
