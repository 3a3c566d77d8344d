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

func TestTriggerWaitsForTheSlowestWorker(t *testing.T) {
	queue := triggerQueue{nextTicks: make([]int, 2)}
	early := slices.Concat(queue.finishTick(0, 0, []trigger{{tick: 1, host: 7}}), queue.finishTick(0, 1, nil), queue.finishTick(1, 0, nil))
	if len(early) != 0 {
		t.Fatalf("expected no trigger before worker 1 finishes tick 1, actual %v", early)
	}
	if actual := queue.finishTick(1, 1, nil); len(actual) != 1 || actual[0].host != 7 {
		t.Fatalf("expected the trigger of host 7, actual %v", actual)
	}
}
