package generator

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTimingWheelKeepsTickAndOrderWhileItGrows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var wheel timingWheel[int]
	expected := map[int][]int{}
	for tick := range 8 * initialSlotCount {
		for range random.IntN(3) {
			target := tick + random.IntN(1+tick)
			for range random.IntN(2 * chunkCapacity) {
				item := random.Int()
				wheel.addItem(target, item)
				expected[target] = append(expected[target], item)
			}
		}
		var actual []int
		wheel.drainTick(func(items []int) { actual = append(actual, items...) })
		if !slices.Equal(expected[tick], actual) {
			t.Fatalf("tick %d: expected %v, actual %v", tick, expected[tick], actual)
		}
	}
}
