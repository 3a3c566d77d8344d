package receiver

import (
	"bytes"
	"errors"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/agent/memlimit"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/otlp"
	"github.com/dalmora-pay/retrace/internal/otlp/counted"
)

type interruptibleSink struct {
	recordingSink
	spanErr error
}

func (sink *interruptibleSink) AddSpans(source *otlp.Source, spans []Span) error {
	return errors.Join(sink.recordingSink.AddSpans(source, spans), sink.spanErr)
}

// exportToNewReceiver stands for one run of an agent, whose sink returns spanErr after it has stored spans.
func exportToNewReceiver(t *testing.T, directory string, spanErr error, requests ...[]byte) *interruptibleSink {
	sink := &interruptibleSink{spanErr: spanErr}
	receiver := New(sink, getTestKey, bytesize.GB, memlimit.NewBudget(0), new(Backlog), prometheus.NewRegistry())
	file, err := receiver.OpenSequenceLog(directory)
	require.NoError(t, err)
	defer file.Close()
	for _, request := range requests {
		_, err := receiver.ingestRequest(t.Context(), payload{reader: bytes.NewReader(request), length: -1})
		require.Equal(t, spanErr != nil, err != nil, "%v", err)
	}
	return sink
}

func TestResendAfterRestartIsIgnored(t *testing.T) {
	directory, encoder := t.TempDir(), counted.NewEncoder(nil)
	first, second := encoder.AppendMarker(newRequest("a")), encoder.AppendMarker(newRequest("b"))
	require.Equal(t, []string{"span a"}, exportToNewReceiver(t, directory, nil, first).calls)
	sink := exportToNewReceiver(t, directory, nil, first, second)
	require.Equal(t, []string{"span b"}, sink.calls)
}

func TestResendOfInterruptedRequestIsPossibleLoss(t *testing.T) {
	directory, request := t.TempDir(), counted.NewEncoder(nil).AppendMarker(newRequest("a"))
	exportToNewReceiver(t, directory, errors.New("interrupted"), request)
	sink := exportToNewReceiver(t, directory, nil, request)
	require.Equal(t, []string{"drop " + malformedRecordAge.String(), "span a"}, sink.calls)
}
