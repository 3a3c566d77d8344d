package manifest

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/dalmora-pay/retrace/internal/model"
)

func buildManifests() []Manifest {
	closed := Manifest{
		Status: model.StatusComplete, Evidence: EvidenceExact, StoredAtUnixMicro: 1000,
		Triggers: []model.Trigger{{Name: "slow", Host: "a", AcceptedAtUnixMicro: 990}},
		Hosts:    []Host{{Name: "a", SpanCount: 2, AccountedSpanCount: 2, PinnedAtUnixMicro: 1001, SummaryTag: 7, VisitCount: 1}},
		Progress: Progress{Flags: TraceRootFound | TraceVerified},
	}
	full := Manifest{
		Status: model.StatusIncomplete, Evidence: EvidenceInferred, Broadcast: true, StoredAtUnixMicro: 1 << 50,
		Triggers: []model.Trigger{{Name: "error", Host: "coordinator-0", FromCoordinator: true, AcceptedAtUnixMicro: 5}},
		Hosts:    []Host{{Name: "b", SpanCount: 7, EvictedSpanCount: 5, AccountedSpanCount: 12, Flags: HostRunning, CallCount: 300}},
		Missing:  []Missing{{"b", model.ReasonEvicted, true, "5 of 12 spans overwritten"}},
		Warnings: []Warning{{Kind: WarningParentNotFound, SpanID: [8]byte{7: 1}}, {Kind: WarningHostUnverified, Host: "c"}},
		Progress: Progress{
			Flags: TraceHintSpans, SpanKibibytes: 1 << 18, TriggeredAt: 1 << 40, AwaitedHosts: []string{"d"},
			OpenCalls:  []OpenCall{{Call: model.Call{ID: 1, Callee: 2, Flags: model.CallDirect}, Caller: 3, Recorded: true, Visited: 4}},
			Unverified: []UnverifiedHost{{"c", model.ReasonUnreachable, false, true}},
		},
	}
	return []Manifest{closed, full}
}

func TestEncodingRoundTripAndTruncation(t *testing.T) {
	for _, expected := range buildManifests() {
		encoded := expected.Append(nil)
		if actual, err := Decode(encoded); err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
		for length := range encoded {
			if _, err := Decode(encoded[:length]); err == nil {
				t.Errorf("a prefix of %d of %d bytes was accepted", length, len(encoded))
			}
		}
		if _, err := Decode(append([]byte{formatVersion + 1}, encoded[1:]...)); err == nil {
			t.Error("an unknown format version was accepted")
		}
	}
}

func TestEncodingIsStable(t *testing.T) {
	const expected = "01020300" + "e803000000000000" + "01" + "0161010700000001" + "0004" + "01" + "04736c6f771402"
	if actual := fmt.Sprintf("%x", buildManifests()[0].Append(nil)); actual != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}

func FuzzDecode(f *testing.F) {
	for _, seed := range buildManifests() {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := Decode(data)
		if err != nil {
			return
		}
		if actual, err := Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(expected, actual) {
			t.Errorf("expected %+v, actual %+v, error %v", expected, actual, err)
		}
	})
}

func TestFinish(t *testing.T) {
	hosts, gaps := []Host{{Name: "a", SpanCount: 1}}, []Warning{{Kind: WarningParentNotFound}}
	for name, test := range map[string]struct {
		manifest                          Manifest
		findings                          Findings
		expectedMissing, expectedWarnings []string
	}{
		"no doubt": {manifest: Manifest{Hosts: hosts}},
		"no span":  {expectedMissing: []string{"origin not_found false"}},
		"every loss of one host": {
			manifest: Manifest{Hosts: []Host{{Name: "a", EvictedSpanCount: 1, Flags: HostBufferLost<<1 - 1}}},
			expectedMissing: []string{
				"a evicted true", "a still_running true", "a spans_dropped true", "a pin_capacity true",
				"a size_limit true", "a history_expired true", "a buffer_lost true",
			},
		},
		"one entry for each host and reason": {
			manifest: Manifest{Hosts: hosts, Progress: Progress{AwaitedHosts: []string{"b"}}},
			findings: Findings{UnmatchedCalls: []UnmatchedCall{
				{Reporter: "a", Peer: "b", PeerLoss: model.ReasonUnreachable}, {Reporter: "a"}, {Reporter: "a", Peer: "c"},
				{Reporter: "a", Peer: "d", Inbound: true},
			}},
			expectedMissing: []string{"b unreachable true", "a call_unresolved true", "d spans_dropped true"},
		},
		"warnings leave a trace complete": {
			manifest: Manifest{Hosts: hosts, Progress: Progress{Unverified: []UnverifiedHost{{Name: "b"}}}},
			findings: Findings{Gaps: gaps}, expectedWarnings: []string{"host_unverified b", "parent_not_found "},
		},
		"a required host accounts for a gap": {
			manifest: Manifest{Hosts: hosts, Progress: Progress{Unverified: []UnverifiedHost{{"b", model.ReasonBufferLost, false, true}}}},
			findings: Findings{Gaps: gaps}, expectedMissing: []string{"b buffer_lost false"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.findings.Triggers = []model.Trigger{{Host: "origin"}}
			test.manifest.Finish(test.findings)
			var actualMissing, actualWarnings []string
			for _, missing := range test.manifest.Missing {
				actualMissing = append(actualMissing, fmt.Sprintf("%s %s %v", missing.Host, missing.Reason, missing.Confirmed))
			}
			for _, warning := range test.manifest.Warnings {
				actualWarnings = append(actualWarnings, fmt.Sprintf("%s %s", warning.Kind, warning.Host))
			}
			if !slices.Equal(test.expectedMissing, actualMissing) || !slices.Equal(test.expectedWarnings, actualWarnings) {
				t.Errorf("expected %q and %q, actual %q and %q", test.expectedMissing, test.expectedWarnings, actualMissing, actualWarnings)
			}
			if isComplete := test.manifest.Status == model.StatusComplete; isComplete != (len(actualMissing) == 0) {
				t.Errorf("status is %v with missing %q", test.manifest.Status, actualMissing)
			}
		})
	}
}
