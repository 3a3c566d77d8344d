package unresolved

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/model"
)

func TestCountsCoverOnlyTheWindow(t *testing.T) {
	var counter Counter
	start, id := time.Unix(6000, 0), model.TraceID{1}
	for minute := range 15 {
		counter.CountGap(start.Add(time.Duration(minute)*time.Minute), id, client.ReasonCallUnresolved, "psp.example")
	}
	now := start.Add(14 * time.Minute)
	counter.CountGap(now, id, client.ReasonParentNotFound, "gateway")
	counter.CountGap(now, id, model.ReasonEvicted, "")
	require.Equal(t, client.UnresolvedList{Unresolved: []client.Unresolved{
		{Name: "psp.example", Setting: "external_destinations", Count: 10, ExampleTraceID: id},
		{Name: "gateway", Setting: "edge_services", Count: 1, ExampleTraceID: id},
	}}, counter.ListEntries(now))
	for index := range 2 * maxNamesPerMinute {
		counter.CountGap(now, id, client.ReasonCallUnresolved, fmt.Sprint(index))
	}
	actual := counter.ListEntries(now)
	require.True(t, actual.Truncated)
	require.Equal(t, "psp.example", actual.Unresolved[0].Name)
	require.Equal(t, client.UnresolvedList{Unresolved: []client.Unresolved{}}, counter.ListEntries(now.Add(10*time.Minute)))
}
