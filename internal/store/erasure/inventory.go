package erasure

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dalmora-pay/retrace/internal/network/peerrpc"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

const inventoryTimeout = 10 * time.Second

// maxBlobID exceeds the ID of every blob.
var maxBlobID = catalog.BlobID{Term: math.MaxUint64, Number: math.MaxUint32}

// scope selects the blobs of an inventory. It covers IDs, so it also finds the files of blobs that the catalog lacks.
type scope struct {
	ranges []fragment.BlobRange
	// readsDirectories is fragment.Selection.ReadsDirectory.
	readsDirectories bool
}

func newFullScope() scope { return scope{[]fragment.BlobRange{{End: maxBlobID}}, true} }

func (s *scope) isFull() bool { return slices.Equal(s.ranges, newFullScope().ranges) }

func (s *scope) addRange(start, end catalog.BlobID) {
	s.ranges = append(s.ranges, fragment.BlobRange{Start: start, End: end})
}

func (s *scope) addBlob(id catalog.BlobID) {
	s.addRange(id, catalog.BlobID{Term: id.Term, Number: id.Number + 1})
}

// mergeRanges sorts the ranges, and joins those that touch.
func (s *scope) mergeRanges() {
	slices.SortFunc(s.ranges, func(a, b fragment.BlobRange) int { return a.Start.Compare(b.Start) })
	merged := s.ranges[:0]
	for _, next := range s.ranges {
		if last := len(merged) - 1; last < 0 || next.Start.Compare(merged[last].End) > 0 {
			merged = append(merged, next)
		} else if next.End.Compare(merged[last].End) > 0 {
			merged[last].End = next.End
		}
	}
	s.ranges = merged
}

// contains requires merged ranges.
func (s *scope) contains(id catalog.BlobID) bool {
	index, isStart := slices.BinarySearchFunc(s.ranges, id, func(selected fragment.BlobRange, id catalog.BlobID) int { return selected.Start.Compare(id) })
	return isStart || index > 0 && id.Compare(s.ranges[index-1].End) < 0
}

// inventory holds the files of one scope on every node that answered, and a catalog from before the answers.
type inventory struct {
	clusterView
	scope
	logID      uint64
	state      *catalog.Catalog
	files      map[string]map[fragment.Key]fragment.File // By node name.
	successors map[catalog.BlobID][]successor
}

func (s *Shard) takeFullInventory(ctx context.Context) *inventory {
	return s.takeInventory(ctx, s.GetCatalog(), newFullScope())
}

func (s *Shard) takeInventory(ctx context.Context, state *catalog.Catalog, selected scope) *inventory {
	selected.mergeRanges()
	taken := &inventory{s.cluster.getView(), selected, s.LogID, state, make(map[string]map[fragment.Key]fragment.File), nil}
	nodes := slices.DeleteFunc(slices.Collect(maps.Values(taken.nodes)), func(node nodeState) bool { return !node.isUp })
	listFiles := func(ctx context.Context, node nodeState) ([]fragment.File, error) {
		return node.holder.ListFiles(ctx, fragment.Selection{LogID: s.LogID, Ranges: selected.ranges, ReadsDirectory: selected.readsDirectories})
	}
	for index, result := range peerrpc.CallEach(ctx, inventoryTimeout, nodes, listFiles) {
		if result.Err == nil {
			files := make(map[fragment.Key]fragment.File, len(result.Response))
			for _, file := range result.Response {
				files[file.Key] = file
			}
			taken.files[nodes[index].holder.Name] = files
			s.ListedFiles.Add(float64(len(files)))
		}
	}
	taken.successors = taken.listSuccessors()
	return taken
}

// listBlobs returns the blobs of the catalog that are in the scope.
func (i *inventory) listBlobs() (blobs []catalog.Blob) {
	for _, selected := range i.ranges {
		for index := i.state.CountBlobsBefore(selected.Start); index < i.state.CountBlobsBefore(selected.End); index++ {
			blobs = append(blobs, i.state.GetBlob(index))
		}
	}
	return blobs
}

func (i *inventory) hasAnswered(name string) bool { return i.files[name] != nil }

// hasAllAnswers disregards the nodes that are down.
func (i *inventory) hasAllAnswers() bool {
	for name, node := range i.nodes {
		if node.isUp && !i.hasAnswered(name) {
			return false
		}
	}
	return true
}

func (i *inventory) findFile(blob *catalog.Blob, index int) (fragment.File, bool) {
	file, found := i.files[blob.Fragments[index].Node][fragment.NewKey(i.logID, blob, index)]
	return file, found
}

func (i *inventory) isIntact(blob *catalog.Blob, index int) bool {
	file, found := i.findFile(blob, index)
	return found && !file.IsDamaged && file.Size >= blob.Extents.GetEnd()
}

func (i *inventory) countIntactFragments(blob *catalog.Blob) (count int) {
	for index := range blob.Fragments {
		if i.isIntact(blob, index) {
			count++
		}
	}
	return count
}
