package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmora-pay/retrace/internal/export"
	"github.com/dalmora-pay/retrace/internal/store/catalog"
)

var (
	refusalListOperation    = shardOperation[bool, catalog.Refusals]{"/shard/v1/refusals", (*replica).waitForReadIndex, (*replica).listRefusals}
	refusalCommandOperation = shardOperation[export.RefusalCommand, int]{"/shard/v1/refusal-command", (*replica).prepareRefusalCommand, (*replica).applyRefusalCommand}
)

func (r *replica) listRefusals(context.Context, bool) (catalog.Refusals, error) {
	return r.store.ListRefusals(), nil
}

func (r *replica) prepareRefusalCommand(ctx context.Context) error {
	if !r.store.IsLeading() {
		return errors.New("the replica does not lead the shard")
	}
	return r.waitForReadIndex(ctx)
}

func (r *replica) applyRefusalCommand(ctx context.Context, command export.RefusalCommand) (int, error) {
	return r.node.export.ApplyCommand(ctx, r.store, command)
}

// ListRefusals returns the traces of all shards that the export destination refused.
func (n *Node) ListRefusals(ctx context.Context) (catalog.Refusals, error) {
	lists, err := readShards(ctx, n, func(ctx context.Context, shard int) (catalog.Refusals, error) {
		refusals, _, err := refusalListOperation.run(ctx, n, shard, true)
		return refusals, err
	})
	return slices.Concat(lists...), err
}

// ApplyRefusalCommand commits command on all shards, and returns the count of the refusals that it selected.
func (n *Node) ApplyRefusalCommand(ctx context.Context, command export.RefusalCommand) (total int, err error) {
	counts, err := readShards(ctx, n, func(ctx context.Context, shard int) (int, error) {
		count, _, err := refusalCommandOperation.run(ctx, n, shard, command)
		return count, err
	})
	for _, count := range counts {
		total += count
	}
	return total, err
}
