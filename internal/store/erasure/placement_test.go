package erasure

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

func makeMembers(zones string) (members []Member) {
	for index, zone := range zones {
		members = append(members, Member{Name: fmt.Sprintf("node-%02d", index), Zone: string(zone)})
	}
	return members
}

func TestLayoutTakesTheLeastSpace(t *testing.T) {
	for _, test := range []struct {
		zones             string
		parity, copyCount int
		expected          string
	}{
		{"a", 0, 1, "0+0"}, {"aa", 0, 2, "0+0"}, {"aaa", 1, 3, "2+1"}, {"aaaaaaaa", 1, 3, "3+1"}, {"aaabbbccc", 1, 3, "2+1"},
		{"aabb", 1, 3, "1+1"}, {"aabbccdd", 1, 3, "3+1"}, {"aaa", 2, 3, "0+0"}, {"aaaaa", 2, 5, "3+2"}, {"aaabbbccc", 2, 3, "4+2"},
		{"aaaa", 2, 3, "2+2"}, {"aaaaaaaa", 2, 3, "4+2"}, {"aabbcc", 2, 3, "4+2"},
	} {
		placement := newPlacement(makeMembers(test.zones), "node-00")
		placement.parity, placement.copyCount = test.parity, test.copyCount
		layout, _ := placement.chooseLayout(placement.ring)
		require.Equal(t, test.expected, fmt.Sprintf("%d+%d", layout.DataCount, len(layout.Fragments)-layout.DataCount), "%+v", test)
	}
}

func TestLeadersLoadAllNodesEquallyAndUseTheirOwnDisk(t *testing.T) {
	for _, zones := range []string{"aaaaaaaaaaa", "aaaabbbbcccc"} {
		members, counts := makeMembers(zones), make(map[string]int)
		for _, leader := range members {
			placement := newPlacement(members, leader.Name)
			placement.parity, placement.copyCount = 1, 3
			layout, _ := placement.chooseLayout(placement.ring)
			require.Equal(t, leader.Name, layout.Fragments[0].Node)
			for _, stored := range layout.Fragments {
				counts[stored.Node]++
			}
		}
		for _, member := range members {
			require.Equal(t, counts["node-00"], counts[member.Name], "fragments on %s with zones %s", member.Name, zones)
		}
	}
}

func TestEveryLayoutSurvivesLossOfAZoneOrParityNodes(t *testing.T) {
	random, layoutCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 2000 {
		zones := make([]byte, 2+random.IntN(10))
		for index := range zones {
			zones[index] = byte('a' + random.IntN(4))
		}
		zones[0], zones[1] = 'a', 'b'
		members, parity := makeMembers(string(zones)), 1+random.IntN(2)
		placement := newPlacement(members, members[random.IntN(len(members))].Name)
		candidates := slices.DeleteFunc(slices.Clone(placement.ring), func(string) bool { return random.IntN(4) == 0 })
		placement.parity, placement.copyCount = parity, 5
		layout, found := placement.chooseLayout(candidates)
		if found {
			layoutCount++
		}
		requireSurvival := func(isLost func(Member) bool) {
			remaining := slices.DeleteFunc(slices.Clone(layout.Fragments), func(stored catalog.Fragment) bool {
				return slices.ContainsFunc(members, func(member Member) bool { return member.Name == stored.Node && isLost(member) })
			})
			if len(remaining) < layout.DataCount {
				t.Fatalf("layout %+v for zones %s and parity %d keeps only %v", layout, zones, parity, remaining)
			}
		}
		for _, first := range members {
			requireSurvival(func(member Member) bool { return member.Zone == first.Zone })
			for _, second := range members {
				requireSurvival(func(member Member) bool { return member == first || parity == 2 && member == second })
			}
		}
	}
	require.Greater(t, layoutCount, 1000)
}

// A repair may add parity fragments, and stored blobs must decode with every later version of the library.
func TestParityIsFixedAndIndependentOfFragmentCount(t *testing.T) {
	expected := [][]byte{{1}, {2}, {4}, {7}, {7}, {4}}
	for totalCount := 4; totalCount <= len(expected); totalCount++ {
		pieces := [][]byte{{1}, {2}, {4}, {0}, {0}, {0}}[:totalCount]
		require.NoError(t, getCoder(3, totalCount).Encode(pieces))
		require.Equal(t, expected[:totalCount], pieces)
	}
}
