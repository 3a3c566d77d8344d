package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/localcluster"
	"github.com/dalmora-pay/retrace/internal/testutil"
)

func TestRulesThatAnAgentCannotApplyMakeTheClusterDegraded(t *testing.T) {
	t.Parallel()
	coordinator := startCluster(t, localcluster.Options{Coordinators: 1, Shards: 1}).Coordinators[0]
	for _, ruleCount := range []int{100, 1} {
		var rules []string
		for index := range ruleCount {
			rules = append(rules, fmt.Sprintf(`{"name": "rule-%d", "latency_percentile": 99}`, index))
		}
		_, err := coordinator.Client.UpdateSettings(t.Context(), []byte(`{"rules": [`+strings.Join(rules, ",")+`]}`))
		require.NoError(t, err)
		testutil.WaitUntil(t, "the problems follow the rules", func() bool {
			status, err := coordinator.Client.GetStatus(t.Context())
			var codes []string
			for _, problem := range status.Problems {
				codes = append(codes, problem.Code)
			}
			return err == nil && slices.Contains(codes, "settings_not_applied") == (ruleCount == 100)
		})
	}
}
