package erasure

import (
	"cmp"
	"context"
	"slices"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/fragment"
)

// successor is a file of a later generation than its blob has in the catalog. Either its rebuild never committed, or a forced
// recovery discarded that commit. In the second case the files of the catalog are gone, and successors hold the only copy.
type successor struct {
	fragment.File
	node string
}

// listSuccessors returns the successors of each blob, with the newest last.
func (i *inventory) listSuccessors() map[catalog.BlobID][]successor {
	successors := make(map[catalog.BlobID][]successor)
	for name, files := range i.files {
		for key, file := range files {
			if blob, found := i.state.FindBlob(key.Blob); found && key.Version.Generation > blob.Generation && key.Index < catalog.MaxFragmentCount {
				successors[key.Blob] = append(successors[key.Blob], successor{file, name})
			}
		}
	}
	for _, files := range successors {
		slices.SortFunc(files, func(a, b successor) int {
			return cmp.Or(cmp.Compare(a.Key.Version.Generation, b.Key.Version.Generation), cmp.Compare(a.Size, b.Size))
		})
	}
	return successors
}

// selectSources returns blob, with successors in place of its fragments if too few of those are intact. It then prefers a successor to an
// intact fragment, because files from before and after a purge do not decode together. The result is only for reading.
func (i *inventory) selectSources(blob catalog.Blob) catalog.Blob {
	if i.countIntactFragments(&blob) >= blob.DataCount {
		return blob
	}
	blob.Fragments = slices.Clone(blob.Fragments)
	for _, file := range i.successors[blob.ID] {
		blob.Fragments = append(blob.Fragments, make([]catalog.Fragment, max(0, file.Key.Index+1-len(blob.Fragments)))...)
		blob.Fragments[file.Key.Index] = catalog.Fragment{Node: file.node, Version: file.Key.Version}
	}
	return blob
}

// advanceGeneration keeps the fragments of a blob, and makes the other files of its next generation garbage.
func (s *Shard) advanceGeneration(ctx context.Context, blob catalog.Blob) error {
	blob.Generation++
	return s.Propose(ctx, catalog.EncodeReplaceBlob(blob))
}
