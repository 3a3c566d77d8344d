package coordinator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/otlp/otlptest"
	"github.com/dalmora-pay/retrace/internal/testutil"
	"github.com/dalmora-pay/retrace/test/inprocess"
)

func TestEveryNodeServesTriggersSearchesAndDeletions(t *testing.T) {
	cluster := inprocess.StartCluster(t, 4) // Each shard has a node with no replica of it.
	host := cluster.AddHost("checkout")
	var expectedIDs []model.TraceID
	for index, node := range cluster.Nodes {
		expectedIDs = append(expectedIDs, otlptest.NewTraceID(index+1))
		host.ExportSpan(inprocess.NewSpan(index+1, "root", 1, 0))
		testutil.WaitUntil(t, "the trigger is accepted", func() bool {
			return node.SubmitTrigger(t.Context(), model.TriggerRequest{TraceID: expectedIDs[index], Name: "manual"}) == model.OutcomeAccepted
		})
		cluster.WaitForTrace(index+1, "complete [root] []")
	}
	for _, node := range cluster.Nodes {
		headers, err := node.Search(t.Context(), model.Query{Limit: 10})
		require.NoError(t, err)
		var actualIDs []model.TraceID
		for _, header := range headers {
			actualIDs = append(actualIDs, header.TraceID)
		}
		require.ElementsMatch(t, expectedIDs, actualIDs)
		services, err := node.ListTerms(t.Context(), model.TermService, "check")
		require.NoError(t, err)
		require.Equal(t, []string{"checkout"}, services.Values)
		status := node.GetClusterStatus(t.Context())
		require.Len(t, status.Coordinators, len(cluster.Nodes))
		require.Len(t, status.Hosts, 1)

		require.NoError(t, node.DeleteTraces(t.Context(), expectedIDs[:1]))
		expectedIDs = expectedIDs[1:]
	}
}
