package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

var (
	sampleManifest = Manifest{
		Status: model.StatusIncomplete, StoredAtUnixMicro: 1_800_000_000_000_000, WatchedUntilUnixMicro: 1_800_000_600_000_000,
		Facts:    Facts{HasGap: true, HasUncountedSpan: true, HasMessage: true, CalleeServices: []ServiceKey{1, 2}, Start: -5, End: 7, TriggeredAt: 6},
		Evidence: EvidenceInferred, Broadcast: true,
		Triggers: []model.Trigger{{Name: "slow", Host: "a", AcceptedAtUnixMicro: 9}, {Name: "manual", Host: "c1", FromCoordinator: true, AcceptedAtUnixMicro: 3}},
		Hosts:    []Host{{Name: "a", SpanCount: 1, EvictedSpanCount: 2, PinnedAtUnixMicro: 3, Flags: HostUndelivered, SummaryTag: 4, AccountedSpanCount: 5, VisitCount: 6, CallCount: 7}},
		Gaps:     []Missing{{"a", model.ReasonCallUnresolved, true, "detail", [8]byte{1}, "partner.example"}},
		Warnings: []Warning{{"host_unverified", "b", [8]byte{2}}},
		Progress: Progress{
			Flags: TraceFinished, SpanKibibytes: 8, WaitStart: 9, AwaitedHosts: []string{"d"}, MatchedCalls: []uint32{10}, ResolvedSpans: [][8]byte{{3}},
			HostStarts: []HostStart{{15, MaxTime, true}}, RootStart: -16,
			OpenCalls: []OpenCall{{model.Call{ID: 11, Callee: 12, SpanID: [8]byte{4}, Flags: model.CallMessage}, 13, true, 14}},
		},
	}
	sampleExceptions = []Exception{{"a", model.ReasonUnreachable, model.RoleService, []ServiceKey{1}, -MaxTime, MaxTime, -MaxTime}}
)

func TestEncodingKeepsEveryFieldAndRejectsTruncation(t *testing.T) {
	encoded := sampleManifest.Append(nil)
	actual, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, sampleManifest, actual)
	for length := range encoded {
		_, err := Decode(encoded[:length])
		require.Error(t, err)
	}
	exceptions, err := DecodeExceptions(NewExceptions(sampleExceptions).Encode())
	require.NoError(t, err)
	require.Equal(t, sampleExceptions, exceptions.GetList())
}

func FuzzDecode(f *testing.F) {
	f.Add(sampleManifest.Append(nil), NewExceptions(sampleExceptions).Encode())
	f.Fuzz(func(t *testing.T, encoded, shared []byte) {
		expected, err := Decode(encoded)
		if err != nil {
			return
		}
		_, _ = expected.ListMissing(shared)
		actual, err := Decode(expected.Append(nil))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
