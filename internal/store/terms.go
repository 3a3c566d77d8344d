package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dalmora-pay/retrace/internal/model"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
	"github.com/dalmora-pay/retrace/internal/store/table"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

// ListTerms reads no further pack once it has maxListedTerms values, or has read maxListedPacks.
const (
	maxListedTerms = 100_000
	maxListedPacks = 512
)

// ListTerms returns the values with this kind and prefix, from the most recent traces on. It returns no values of kind
// model.TermAttribute.
func (s *Shard) ListTerms(ctx context.Context, kind model.TermKind, prefix string, limits *budget.Budget) (list model.TermList, err error) {
	values := make(map[string]bool)
	addValues := func(reader *table.Reader) error {
		names, err := reader.ReadNames()
		for listedKind, value := range names.All() {
			if listedKind == kind && bytes.HasPrefix(value, []byte(prefix)) && !values[string(value)] {
				values[string(value)] = true
			}
		}
		return err
	}
	err = s.readIndexed(ctx, func(state *catalog.Catalog) error {
		packs := state.ListPacks()
		for index, pack := range slices.Backward(packs) {
			if list.Truncated = len(values) >= maxListedTerms || len(packs)-index > maxListedPacks; list.Truncated {
				break
			}
			if err := limits.RunTask(ctx, func() error { return s.index.ReadTable(state, pack, addValues) }); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return list, fmt.Errorf("list terms of kind %d in shard %s: %w", kind, s.label, err)
	}
	list.Values = slices.Sorted(maps.Keys(values))
	return list, nil
}
