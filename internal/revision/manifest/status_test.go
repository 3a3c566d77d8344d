package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

// Each condition in status.go decides at least one case alone.
func TestStatus(t *testing.T) {
	const unlinked, consumer, service, former = model.RoleUnlinked, model.RoleConsumer, model.RoleService, model.RoleWasDown
	during := func(roles model.HostRoles, services ...ServiceKey) Exception {
		return Exception{Roles: roles, Services: services, From: 12, To: 18, AcknowledgedAt: MaxTime}
	}
	for name, test := range map[string]struct {
		facts            Facts
		exception        Exception
		expectedIsListed bool
	}{
		"host with unlinked visits":        {Facts{}, during(unlinked), true},
		"any other host of a closed trace": {Facts{}, during(consumer|service|former, 1), false},
		"host of the callee's service":     {Facts{CalleeServices: []ServiceKey{2, 1}}, during(service, 1), true},
		"host of another service":          {Facts{CalleeServices: []ServiceKey{2}}, during(consumer|service, 1), false},
		"consumer and message":             {Facts{HasMessage: true}, during(consumer), true},
		"other host and message":           {Facts{HasMessage: true}, during(service), false},
		"uncounted span":                   {Facts{HasUncountedSpan: true}, during(service), true},
		"uncounted span and expired host":  {Facts{HasUncountedSpan: true}, during(former), false},
		"gap":                              {Facts{HasGap: true}, during(service), true},
		"gap and expired host":             {Facts{HasGap: true}, during(former), true},
		"gap and host with no service":     {Facts{HasGap: true}, during(0), false},
		"loss before the period":           {Facts{}, Exception{Roles: unlinked, From: 0, To: 9, AcknowledgedAt: MaxTime}, false},
		"loss until the start":             {Facts{}, Exception{Roles: unlinked, From: 0, To: 10, AcknowledgedAt: MaxTime}, true},
		"silent since before the end":      {Facts{}, Exception{Roles: unlinked, From: 19, To: MaxTime, AcknowledgedAt: 30}, true},
		"silent since the end":             {Facts{}, Exception{Roles: unlinked, From: 20, To: MaxTime, AcknowledgedAt: 30}, false},
		"trigger not acknowledged":         {Facts{}, Exception{Roles: unlinked, From: 25, To: MaxTime, AcknowledgedAt: 29}, true},
		"left before the period":           {Facts{}, Exception{Roles: unlinked, From: MaxTime, To: 9, AcknowledgedAt: 9}, false},
	} {
		t.Run(name, func(t *testing.T) {
			test.facts.Start, test.facts.End, test.facts.TriggeredAt = 10, 20, 30
			exceptions, stored := NewExceptions([]Exception{test.exception}), Manifest{Facts: test.facts}
			require.Equal(t, !test.expectedIsListed && !test.facts.HasGap, test.facts.ComputeStatus(exceptions) == model.StatusComplete)
			missing, err := stored.ListMissing(exceptions.Encode())
			require.NoError(t, err)
			require.Equal(t, test.expectedIsListed, len(missing) == 1 && !missing[0].Confirmed)
		})
	}
}

func TestMissingListsAHostOncePerReason(t *testing.T) {
	gap := Missing{Host: "a", Reason: model.ReasonUnreachable, Confirmed: true}
	stored := Manifest{Facts: Facts{HasGap: true, End: 1}, Gaps: []Missing{gap}}
	missing, err := stored.ListMissing(NewExceptions([]Exception{
		{Host: "a", Reason: model.ReasonUnreachable, Roles: model.RoleService},
		{Host: "a", Reason: model.ReasonSpansDropped, Roles: model.RoleService | model.RoleUnlinked},
	}).Encode())
	require.NoError(t, err)
	require.Len(t, missing, 2)
	require.Equal(t, gap, missing[0])
	require.Equal(t, model.ReasonSpansDropped, missing[1].Reason)
}
