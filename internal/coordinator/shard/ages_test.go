package shard

import (
	"testing"
	"time"
)

func TestEntryAgeIsALowerBound(t *testing.T) {
	var ages EntryAges
	for index := range uint64(100) {
		ages.RecordApplied(time.Duration(index)*2*time.Second, index)
	}
	for index, expected := range map[uint64]time.Duration{0: 127 * time.Second, 80: 39 * time.Second, 99: time.Second, 100: 0} {
		if actual := ages.GetAge(200*time.Second, index); actual != expected {
			t.Errorf("entry %d: expected age %v, actual %v", index, expected, actual)
		}
	}
}
