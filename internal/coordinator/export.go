package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/dalmora-pay/retrace/internal/coordinator/export"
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
	return r.group.WaitForReadIndex(ctx)
}

func (r *replica) applyRefusalCommand(ctx context.Context, command export.RefusalCommand) (int, error) {
	return r.node.export.ApplyCommand(ctx, r.store, command)
}

// runOnAllShards returns the responses in shard order.
func (o shardOperation[Request, Response]) runOnAllShards(ctx context.Context, n *Node, request Request) ([]Response, error) {
	shards, err := n.listShardIndexes()
	if err != nil {
		return nil, err
	}
	responses := make([]Response, len(shards))
	return responses, readShards(ctx, shards, func(ctx context.Context, shard int) (err error) {
		responses[shard], _, err = o.run(ctx, n, shard, request)
		return err
	})
}

// ListRefusals returns the traces of all shards that the export destination refused.
func (n *Node) ListRefusals(ctx context.Context) (catalog.Refusals, error) {
	lists, err := refusalListOperation.runOnAllShards(ctx, n, true)
	return slices.Concat(lists...), err
}

// ApplyRefusalCommand commits command on all shards, and returns the count of the refusals that it selected.
func (n *Node) ApplyRefusalCommand(ctx context.Context, command export.RefusalCommand) (total int, err error) {
	counts, err := refusalCommandOperation.runOnAllShards(ctx, n, command)
	for _, count := range counts {
		total += count
	}
	return total, err
}
