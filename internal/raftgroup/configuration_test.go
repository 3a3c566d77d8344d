package raftgroup

import (
	"bytes"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

func FuzzDecodeSnapshot(f *testing.F) {
	f.Add(encodeSnapshot(position{}, &configuration{Members: []Member{{ID: 2, Name: "node", Voter: true}}}, []byte("state")).Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, expectedState, err := decodeSnapshot(&raftpb.Snapshot{Data: data})
		if err != nil {
			return
		}
		actual, actualState, err := decodeSnapshot(encodeSnapshot(position{}, expected, expectedState))
		if err != nil || !slices.Equal(expected.Members, actual.Members) || !bytes.Equal(expectedState, actualState) {
			t.Errorf("expected %v, actual %v with error %v", expected, actual, err)
		}
	})
}
