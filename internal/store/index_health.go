package store

import (
	"context"
	"errors"

	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/indexer"
)

// readIndexed calls read with the current catalog, and repeats it until the index covers that catalog.
func (s *Shard) readIndexed(ctx context.Context, read func(*catalog.Catalog) error) error {
	return s.indexer.Read(ctx, read)
}

// CheckIndexes returns the errors of indexer.Indexer.CheckReady: the first that should move leaderships, or else any.
func (node *Node) CheckIndexes() (failure error) {
	for _, shard := range node.listShards() {
		if err := shard.indexer.CheckReady(); PreventsLeading(err) {
			return err
		} else if err != nil {
			failure = err
		}
	}
	return failure
}

// PreventsLeading reports whether a result of CheckIndexes concerns only this node, so that another would lead better.
func PreventsLeading(indexErr error) bool {
	return errors.Is(indexErr, indexer.ErrWrite) || errors.Is(indexErr, indexer.ErrRebuild)
}
