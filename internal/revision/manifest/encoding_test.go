package manifest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/model"
)

var sampleManifest = Manifest{
	Status: model.StatusIncomplete, IsLive: true, StoredAtUnixMicro: 1_800_000_000_000_000, WatchedUntilUnixMicro: 1_800_000_600_000_000,
	FirstFinishedAtUnixMicro: 1_800_000_000_000_001, FinishedAtUnixMicro: 1_800_000_000_000_002,
	Facts: Facts{
		Start: -5, End: 7, TriggeredAt: 6, FedAt: 8, WrittenAt: 9, DueFrom: 3, WaitStart: 2, ExportWait: 4, HasMessage: true, IsEdgeRequest: true, DeferredAt: 1,
		WatchDuration: 10 * time.Minute,
	},
	Evidence: EvidenceInferred, Broadcast: true,
	Triggers: []model.Trigger{
		{Name: "slow", Host: "a", AcceptedAtUnixMicro: 9, ID: 1 << 63, Weight: 5}, {Name: "manual", Host: "c1", FromCoordinator: true, AcceptedAtUnixMicro: 3},
	},
	Hosts: []Host{{
		Name: "a", SpanCount: 1, EvictedSpanCount: 2, PinnedAtUnixMicro: 3, Flags: HostUndelivered, SummaryTag: 4, AccountedSpanCount: 5, VisitCount: 6,
		CallCount: 7, DeliveredSpanCount: 8,
	}},
	Gaps:     []Missing{{"a", model.ReasonCallUnresolved, CauseCalleeAbsent, true, true, [8]byte{1}, "partner.example\xff", 1, 2, "detail"}},
	Warnings: []Warning{{"host_unverified", "b", [8]byte{2}}},
	Progress: Progress{
		Flags: TraceClosed, SpanKibibytes: 8, AwaitedHosts: []string{"d"}, LatestHost: "e", MatchedCalls: []uint32{10}, ResolvedSpans: [][8]byte{{3}},
		HostStarts: []HostStart{{15, MaxTime, true}}, RootStart: -16,
		OpenCalls: []OpenCall{{model.Call{ID: 11, Callee: 12, SpanID: [8]byte{4}, Flags: model.CallMessage}, 13, true, 14}},
	},
	Exceptions: []Exception{{"a", model.ReasonUnreachable, Proof{MinTime, 1, 2}, MaxTime, ScopeInterior, true}},
}

func TestEncodingKeepsEveryFieldAndRejectsTruncation(t *testing.T) {
	var revision model.Revision
	expected := sampleManifest
	expected.Write(&revision)
	actual, err := Read(&revision)
	require.NoError(t, err)
	require.Equal(t, sampleManifest, actual)
	_, err = Decode(revision.Manifest[:len(revision.Manifest)-1])
	require.Error(t, err)
	revision.Shared = revision.Shared[:2]
	_, err = Read(&revision)
	require.ErrorContains(t, err, "exceptions")
}

func FuzzRead(f *testing.F) {
	f.Add(sampleManifest.Append(nil), EncodeExceptions(sampleManifest.Exceptions))
	f.Fuzz(func(t *testing.T, encoded, shared []byte) {
		expected, err := Read(&model.Revision{Manifest: encoded, Shared: shared})
		if err != nil {
			return
		}
		actual, err := Decode(expected.Append(nil))
		require.NoError(t, err)
		actual.Exceptions = expected.Exceptions
		require.Equal(t, expected, actual)
		require.Equal(t, expected.ComputeStatus() == model.StatusComplete, len(expected.ListMissing()) == 0)
	})
}
