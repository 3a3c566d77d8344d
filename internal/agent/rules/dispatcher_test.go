package rules

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestLogSurvivesFailedWrites(t *testing.T) {
	for name, test := range map[string]struct {
		failingFiles []string
		finish       func(*fixture)
	}{
		"crash during the failure": {[]string{logFileName}, func(*fixture) {}},
		"close after the failure":  {[]string{logFileName, fallbackLogFileName}, func(f *fixture) { require.NoError(f, f.dispatcher.Close()) }},
		"crash after the failure": {[]string{logFileName, fallbackLogFileName}, func(f *fixture) {
			ctx, cancel := context.WithTimeout(f.Context(), 3*time.Second)
			defer cancel()
			f.dispatcher.Run(ctx, func([]model.TriggerRequest) {}, nil)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunWithFakeClock(t, func(t *testing.T) {
				directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
				f := newFixture(t, "{name: r, error: true}")
				require.NoError(t, f.dispatcher.OpenLog(directory, directory, logger))
				defer f.dispatcher.Close()
				f.addSpans(newFailedSpan(1, "a"))
				require.NoError(t, f.dispatcher.log.file.Close())
				for _, fileName := range test.failingFiles {
					require.NoError(t, os.Mkdir(filepath.Join(directory, fileName+".new"), 0o700))
				}
				f.addSpans(newFailedSpan(2, "a"), newFailedSpan(3, "a"), newFailedSpan(4, "a"))
				for _, fileName := range test.failingFiles {
					require.NoError(t, os.Remove(filepath.Join(directory, fileName+".new")))
				}
				test.finish(f)
				for range 2 {
					restarted := newFixture(t, "").dispatcher
					require.NoError(t, restarted.OpenLog(directory, directory, logger))
					require.Equal(t, 4, restarted.GetPendingCount())
					require.NoError(t, restarted.Close())
				}
			})
		})
	}
}

func TestRelatedTriggerIsRetriedWhileItsOwnSpansAreHeld(t *testing.T) {
	f := newFixture(t, "{name: r, error: true, related: {last_requests: 2}}")
	f.addSpans(otlptest.NewSpan(1, "a"), otlptest.NewSpan(2, "a"), newFailedSpan(3, "a"))
	f.checkTriggers("r:3", "r.related:2", "r.related:1")
	for index := range uint64(3) {
		f.dispatcher.SendResults([]model.TriggerResult{{RequestID: index + 1, Outcome: model.OutcomeUnknown}})
	}
	f.dispatcher.requeueRefused(time.Now().Add(maxRetryDelay), func(id model.TraceID) bool { return id == otlptest.NewTraceID(1) })
	f.checkTriggers("r.related:1")
	f.checkCount(resultExpired, 2)
}
