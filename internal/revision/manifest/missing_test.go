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

func TestIncompleteTraceListsAnUnverifiedOriginWithoutRecords(t *testing.T) {
	stored := Manifest{Facts: Facts{End: 1, CalleeServices: []ServiceKey{1}}, Triggers: []model.Trigger{{Name: "slow", Host: "origin"}}}
	origin := Exception{Host: "origin", Reason: model.ReasonSpansDropped, Roles: model.RoleService, Services: []ServiceKey{2}}
	caller := Exception{Host: "caller", Reason: model.ReasonUnreachable, Roles: model.RoleService, Services: []ServiceKey{1}}
	listHosts := func(exceptions ...Exception) (names []string) {
		missing, err := stored.ListMissing(NewExceptions(exceptions).Encode())
		require.NoError(t, err)
		for _, entry := range missing {
			names = append(names, entry.Host)
		}
		return names
	}
	require.Equal(t, []string{"caller", "origin"}, listHosts(origin, caller))
	require.Empty(t, listHosts(origin))
	stored.Hosts = []Host{{Name: "origin"}}
	require.Equal(t, []string{"caller"}, listHosts(origin, caller))
}
