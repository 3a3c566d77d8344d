package formats

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/coordinator/shard"
	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/revision/manifest"
)

// The bytes in this file follow docs/formats, and cover the fields that the API does not show.

func encodeString(value string) []byte { return append([]byte{byte(len(value))}, value...) }

func encodeUint64(value uint64) []byte { return binary.LittleEndian.AppendUint64(nil, value) }

func TestManifestOfVersion1Opens(t *testing.T) {
	actual, err := manifest.Decode(slices.Concat(
		[]byte{1, 0b10111, 0b1010101, 9}, encodeUint64(1000),
		[]byte{1}, encodeString("a"), []byte{20, 7, 0, 0, 0, 2, 3, 9, 0b101001, 5, 6}, // Hosts.
		[]byte{2}, encodeString("slow"), []byte{40, 2}, encodeString("manual"), []byte{1, 1}, encodeString("c1"), // Triggers.
		[]byte{1}, encodeString("b"), encodeString("evicted"), []byte{1}, encodeString("detail"), // Missing.
		[]byte{1}, encodeString("host_unverified"), encodeString("c"), encodeUint64(8), // Warnings.
		[]byte{1}, encodeString("d"), // Awaited hosts.
		[]byte{1}, encodeUint64(11), encodeUint64(12), encodeUint64(13), encodeUint64(14), []byte{0b100, 1}, // Open calls.
		[]byte{1}, encodeString("e"), encodeString("unreachable"), []byte{0, 1}, // Unverified hosts.
		[]byte{77},
	))
	require.NoError(t, err)
	require.Equal(t, manifest.Manifest{
		Status: model.StatusIncomplete, Evidence: manifest.EvidenceInferred, StoredAtUnixMicro: 1000, FinishedAtUnixMicro: 1000,
		Facts: manifest.Facts{WaitStart: 77},
		Hosts: []manifest.Host{{
			Name: "a", PinnedAtUnixMicro: 990, SummaryTag: 7, VisitCount: 2, CallCount: 3, SpanCount: 4,
			Flags: manifest.HostRunning | manifest.HostSizeLimit | manifest.HostBufferLost | manifest.HostUnlinked | manifest.HostUncounted, EvictedSpanCount: 5, AccountedSpanCount: 6,
		}},
		Triggers: []model.Trigger{
			{Name: "slow", Host: "a", AcceptedAtUnixMicro: 980},
			{Name: "manual", Host: "c1", FromCoordinator: true, AcceptedAtUnixMicro: 1001},
		},
		Gaps:     []manifest.Missing{{Host: "b", Reason: model.ReasonEvicted, Confirmed: true, ReleasedDetail: "detail"}},
		Warnings: []manifest.Warning{{Kind: "host_unverified", Host: "c", SpanID: [8]byte{8}}},
		Progress: manifest.Progress{
			Flags:         manifest.TraceRootFound | manifest.TraceCallsUnlisted,
			SpanKibibytes: 9, AwaitedHosts: []string{"d"},
			OpenCalls: []manifest.OpenCall{{
				Call: model.Call{ID: 11, Callee: 12, Flags: model.CallAwaitingResult}, Caller: 13, Visited: 14, Recorded: true,
			}},
		},
	}, actual)
}

// recordingCatalog keeps the snapshots and commands that it receives.
type recordingCatalog struct {
	shard.Catalog
	inputs []string
}

func (c *recordingCatalog) Apply(_, _ uint64, command []byte) {
	c.inputs = append(c.inputs, string(command))
}

func (c *recordingCatalog) Restore(snapshot []byte) error {
	c.inputs = append(c.inputs, string(snapshot))
	return nil
}

func (*recordingCatalog) GetStartPosition() int64 { return 0 }
func (*recordingCatalog) GetEndPosition() int64   { return 0 }

func TestShardStateOfVersion1Opens(t *testing.T) {
	restoredID, finishedID, firstID, secondID := model.TraceID{1}, model.TraceID{2}, model.TraceID{3}, model.TraceID{4}
	encodedTrigger := slices.Concat([]byte{1}, encodeString("slow"), encodeString("c1"), []byte{1}, encodeUint64(1000))
	var catalog recordingCatalog
	state := shard.NewState(&catalog)
	require.NoError(t, state.Restore(slices.Concat(
		[]byte{1, 50}, encodeString("snapshot"),
		[]byte{2}, restoredID[:], []byte{5, 30, 1}, encodedTrigger, finishedID[:], []byte{6, 40, 1, 0},
	)))
	require.EqualValues(t, 50, state.GetTime())

	var command shard.Command
	require.NoError(t, command.Decode(slices.Concat(
		[]byte{1, 9, 60}, []byte{2}, firstID[:], encodedTrigger, secondID[:], []byte{0},
		encodeString("command"), []byte{1}, finishedID[:], []byte{6},
	)))
	state.Apply(7, 1, &command)

	triggers := []model.Trigger{{Name: "slow", Host: "c1", FromCoordinator: true, AcceptedAtUnixMicro: 1000}}
	require.ElementsMatch(t, []shard.PendingTrace{
		{TraceID: restoredID, TriggerIndex: 5, TriggeredAt: 30, PendingSince: 30, Triggers: triggers},
		{TraceID: firstID, TriggerIndex: 7, TriggeredAt: 60, PendingSince: 60, Triggers: triggers},
		{TraceID: secondID, TriggerIndex: 7, TriggeredAt: 60, PendingSince: 60, Triggers: triggers},
	}, state.ListPending())
	require.Equal(t, []string{"snapshot", "command"}, catalog.inputs)
}
