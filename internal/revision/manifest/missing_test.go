package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

func TestMissingReportsUnreadableExceptions(t *testing.T) {
	_, err := new(Manifest).ListMissing([]byte{formatVersion, 1})
	require.ErrorContains(t, err, "decode host exceptions")
}

func TestUnreachableHostsAreListedOnlyIfTheirReturnCanCompleteTheTrace(t *testing.T) {
	stored := Manifest{Facts: Facts{HasGap: true, End: 1}, Gaps: []Missing{{Host: "a", Reason: model.ReasonUnreachable}}}
	shared := NewExceptions([]Exception{{Host: "b", Reason: model.ReasonUnreachable, Roles: model.RoleService}}).Encode()
	require.Equal(t, []string{"a", "b"}, stored.ListUnreachableHosts(shared))
	stored.Gaps[0].Reason = model.ReasonEvicted
	require.Empty(t, stored.ListUnreachableHosts(shared))
}
