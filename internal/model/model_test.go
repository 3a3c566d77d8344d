package model

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func TestParseTraceID(t *testing.T) {
	for text, expected := range map[string]string{
		"1":                                "00000000000000000000000000000001",
		"A3CE929D0E0E4736":                 "0000000000000000a3ce929d0e0e4736",
		"4bf92f3577b34da6a3ce929d0e0e4736": "4bf92f3577b34da6a3ce929d0e0e4736",
	} {
		if actual, err := ParseTraceID(text); err != nil || actual.String() != expected {
			t.Errorf("%q parsed as %s with error %v, expected %s", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "000", "0x1", "12 ", strings.Repeat("1", 33)} {
		if actual, err := ParseTraceID(text); err == nil {
			t.Errorf("%q parsed as %s, expected an error", text, actual)
		}
	}
}

func TestSequentialTraceIDsSpreadOverShards(t *testing.T) {
	var counts [6]int
	for i := range 60_000 {
		var id TraceID
		binary.BigEndian.PutUint64(id[8:], uint64(i*len(counts)))
		counts[id.Shard(len(counts))]++
	}
	for _, count := range counts {
		if count < 9500 || count > 10_500 {
			t.Fatalf("shard sizes are %v, expected about 10000 each", counts)
		}
	}
}

func TestHostKeyDistinguishesNamesFromAddresses(t *testing.T) {
	key := HashHostAddress(netip.MustParseAddr("192.0.2.1"))
	if !key.IsAddress() || HashHostName("192.0.2.1").IsAddress() || key != HashHostAddress(netip.MustParseAddr("::ffff:192.0.2.1")) {
		t.Error("expected an address key that is equal for the IPv4-mapped form, and a name key")
	}
}

func TestManyHostsDoNotDisplaceAnotherTriggerName(t *testing.T) {
	var triggers []Trigger
	for i := range 4 * MaxTriggersPerTrace {
		triggers = MergeTrigger(triggers, Trigger{Name: "error", Host: fmt.Sprint(i / 2)})
	}
	triggers = MergeTrigger(triggers, Trigger{Name: "slow"})
	if expected := MaxTriggersPerTrace/2 + 1; len(triggers) != expected || triggers[expected-1].Name != "slow" || triggers[1].Host != "1" {
		t.Errorf("triggers are %v, expected %d distinct ones that end with slow", triggers, expected)
	}
}

func FuzzTerms(f *testing.F) {
	f.Add([]byte(AppendTerm(nil, TermService, "ledger")), "value")
	f.Fuzz(func(t *testing.T, rest []byte, value string) {
		terms := append(AppendTerm(nil, TermTrigger, value), rest...)
		size := 0
		for _, listed := range terms.All() {
			size += 2 + len(listed)
		}
		if size > len(terms) || !terms.Contains(TermTrigger, []byte(value)) {
			t.Errorf("terms %x yield %d bytes, or lack %q", terms, size, value)
		}
	})
}

func TestSequentialTraceIDsSpreadOverShardsAndFingerprints(t *testing.T) {
	const idCount, shardCount = 1 << 14, 16
	for offset := range len(TraceID{}) - 1 {
		var byShard, byFingerprint [shardCount]int
		for number := range idCount {
			var id TraceID
			id[offset], id[offset+1] = byte(number>>8), byte(number)
			byShard[id.Shard(shardCount)]++
			byFingerprint[id.Fingerprint()%shardCount]++
		}
		for index := range shardCount {
			if limit := idCount / shardCount * 5 / 4; max(byShard[index], byFingerprint[index]) > limit {
				t.Fatalf("counter at offset %d: expected counts of at most %d, actual %v and %v", offset, limit, byShard, byFingerprint)
			}
		}
	}
}
