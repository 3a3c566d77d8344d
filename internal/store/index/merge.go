package index

import (
	"container/heap"
	"context"
	"iter"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/system/wait"
)

// mergeRatio sets the merge policy: a run is merged with all newer ones once they hold mergeRatio times its entries.
// The run count and the number of times that an entry is rewritten are then logarithmic.
const mergeRatio = 3

// A merge pauses for mergePauseFactor times as long as it works. Shards grow equally, so all replicas merge together.
const mergePauseFactor = 11

// Compact performs at most one merge of runs, and drops their entries below startPosition. It may run concurrently
// with every method but itself and Close.
func (x *Index) Compact(ctx context.Context, startPosition int64) error {
	inputs, err := x.openMergeInputs()
	defer func() {
		for _, input := range inputs {
			input.unmap()
		}
	}()
	if err != nil || len(inputs) == 0 {
		return err
	}
	return x.readRuns(inputs, func() error { return x.mergeRuns(ctx, inputs, startPosition) })
}

func (x *Index) mergeRuns(ctx context.Context, inputs []*run, startPosition int64) error {
	for _, input := range inputs {
		if err := input.verifyEntries(0, input.entryCount); err != nil {
			return x.reportCorruption(input.end-1, err)
		}
	}
	info := inputs[len(inputs)-1].runInfo
	info.start = inputs[0].start
	merged, err := writeRun(x.directory, info, mergeEntries(ctx, inputs, startPosition))
	if err != nil {
		return err
	}
	for _, obsolete := range x.replaceRuns(inputs, merged) {
		obsolete.remove()
	}
	return nil
}

// openMergeInputs maps the runs to merge a second time, so that the writer may discard them during the merge.
func (x *Index) openMergeInputs() ([]*run, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	first, newerCount := len(x.runs), 0
	for index, candidate := range slices.Backward(x.runs) {
		if index < len(x.runs)-1 && candidate.entryCount*mergeRatio <= newerCount {
			first = index
		}
		newerCount += candidate.entryCount
	}
	var inputs []*run
	for _, selected := range x.runs[first:] {
		input, err := openRun(x.directory, selected.runInfo)
		if err != nil {
			return inputs, x.reportIfDamaged(selected.end-1, err)
		}
		inputs = append(inputs, input)
	}
	return inputs, nil
}

// replaceRuns installs merged if all its inputs are still current, and returns the runs that are no longer needed.
func (x *Index) replaceRuns(inputs []*run, merged *run) []*run {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	first := slices.IndexFunc(x.runs, func(current *run) bool { return current.runInfo == inputs[0].runInfo })
	end := first + len(inputs)
	if first < 0 || end > len(x.runs) || x.runs[end-1].runInfo != inputs[len(inputs)-1].runInfo {
		return []*run{merged}
	}
	replaced := slices.Clone(x.runs[first:end])
	x.runs = slices.Replace(x.runs, first, end, merged)
	return replaced
}

// mergeCursor is the next entry of one input of a merge.
type mergeCursor struct {
	input *run
	index int
	hash  uint64
}

// cursorHeap implements heap.Interface. A rebuild merges thousands of runs at once.
type cursorHeap []mergeCursor

func (h cursorHeap) Len() int        { return len(h) }
func (h cursorHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *cursorHeap) Push(value any) { *h = append(*h, value.(mergeCursor)) }

func (h cursorHeap) Less(a, b int) bool {
	return h[a].hash < h[b].hash || h[a].hash == h[b].hash && h[a].input.start < h[b].input.start
}

func (h *cursorHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// mergeEntries yields the entries of inputs in order. Among equal hashes the oldest run comes first.
func mergeEntries(ctx context.Context, inputs []*run, startPosition int64) iter.Seq2[entry, error] {
	const entriesPerPause = 1 << 15
	return func(yield func(entry, error) bool) {
		var cursors cursorHeap
		for _, input := range inputs {
			if input.entryCount > 0 {
				heap.Push(&cursors, mergeCursor{input: input, hash: input.getHash(0)})
			}
		}
		resumedAt := time.Now()
		for step := 0; len(cursors) > 0; step++ {
			if step%entriesPerPause == 0 {
				if !wait.Sleep(ctx, min(mergePauseFactor*time.Since(resumedAt), time.Second)) {
					yield(entry{}, ctx.Err())
					return
				}
				resumedAt = time.Now()
			}
			current := &cursors[0]
			location := current.input.getLocation(current.index)
			if location.Position >= startPosition && !yield(entry{current.hash, location}, nil) {
				return
			}
			if current.index++; current.index < current.input.entryCount {
				current.hash = current.input.getHash(current.index)
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
	}
}
