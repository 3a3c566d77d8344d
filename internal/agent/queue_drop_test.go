package agent

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/settings"
	"github.com/dalmora-pay/retrace/internal/shmqueue/queuetest"
)

func TestDroppedQueueRecordIsConfirmedOnlyIfAnEndCountsAnAbsentSpan(t *testing.T) {
	const unconfirmed, confirmed = model.ReportRecordsDropped, model.ReportRecordsDropped | model.ReportSpansDropped
	id := otlptest.NewTraceID(1)
	start := queuetest.EncodeRecord(queuetest.KindLine, fmt.Appendf(nil, "S %s 0000000000000007 root 2", id))
	end := queuetest.EncodeRecord(queuetest.KindLine, fmt.Appendf(nil, "E %s 0000000000000007 root 2 1 0", id))
	invalidLine := queuetest.EncodeRecord(queuetest.KindLine, fmt.Appendf(nil, "C %s malformed", id))
	span := queuetest.EncodeRecord(queuetest.KindSpan, append(append(id[:], 0, 0), otlptest.Marshal(otlptest.NewSpan(1, "name"))...))
	dropped := queuetest.EncodeRecord(queuetest.KindDropped, id[:])
	droppedEnd := queuetest.EncodeRecord(queuetest.KindDropped, binary.BigEndian.AppendUint64(id[:], 7))
	for name, test := range map[string]struct {
		records            [][]byte
		expectedFlags      model.ReportFlags
		expectedVisitCount int
	}{
		"no drop":                  {[][]byte{start, span, end}, 0, 1},
		"start":                    {[][]byte{dropped, span, end}, unconfirmed, 1},
		"end":                      {[][]byte{start, span, droppedEnd}, unconfirmed, 1},
		"end, ahead of its start":  {[][]byte{droppedEnd, start, span}, unconfirmed, 1},
		"end that has no start":    {[][]byte{droppedEnd}, unconfirmed, 0},
		"only record of the trace": {[][]byte{dropped}, unconfirmed, 0},
		"invalid line":             {[][]byte{start, invalidLine, span, end}, unconfirmed, 1},
		"span":                     {[][]byte{start, dropped, end}, confirmed, 1},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(t)
			a := startAgent(t, config)
			require.True(t, queuetest.ConnectNamed(t, config.SocketPath).WriteFrame(0, test.records...))
			a.pipeline.DrainInput()
			a.pipeline.runLocked(func() {
				a.receiveSettingsLocked(settings.NewDefault())
				report := a.pipeline.Pin(&model.PinRequest{TraceID: id})
				require.Equal(t, test.expectedFlags, report.Flags&confirmed)
				require.Len(t, report.Visits, test.expectedVisitCount)
				for _, visit := range report.Visits {
					require.Zero(t, visit.Flags&model.VisitOpen)
				}
			})
		})
	}
}

func TestOnlyADropOfTheClientIsAnOverflow(t *testing.T) {
	config := newConfig(t)
	a := startAgent(t, config)
	countOverflows := func() (count int) {
		a.pipeline.DrainInput()
		a.pipeline.runLocked(func() {
			for _, loss := range a.pipeline.GetCoverage().Losses {
				if loss.IsOverflow {
					count++
				}
			}
		})
		return count
	}
	client := queuetest.ConnectNamed(t, config.SocketPath)
	otlpSink{a}.RecordLoss()
	require.Zero(t, countOverflows())
	client.WriteWord(queuetest.LossSinceOffset, uint32(time.Now().UnixMilli()))
	client.WriteWord(queuetest.LossCountOffset, 1)
	require.Equal(t, 1, countOverflows())
}
