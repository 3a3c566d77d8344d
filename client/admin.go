package client

import (
	"context"
	"net/http"
	"time"
)

// Recovery is the outcome of a forced recovery for one Raft group.
type Recovery struct {
	Group     string `json:"group"`
	Action    string `json:"action"`
	Source    string `json:"source,omitempty"` // The coordinator whose log was adopted.
	LostBytes int64  `json:"lost_bytes"`       // Stored segments that no replica held and that were given up.
	// LossUnknown says that a lost or restored disk may have held data after LastWriteAt, which no node can count.
	LossUnknown bool      `json:"loss_unknown"`
	LastWriteAt time.Time `json:"last_write_at,omitzero"`
}

// Initialize creates a cluster from the coordinator's --peers. A count of zero selects the default.
// Status 409 means that the cluster exists, and 503 that a peer is not running yet.
func (c *Client) Initialize(ctx context.Context, shardCount, replicaCount int) error {
	return c.callAdmin(ctx, "init", map[string]any{"shards": shardCount, "replicas": replicaCount}, nil)
}

// SplitShards doubles the shard count to shardCount, and succeeds at once if that is the count. Triggers and reads wait for a few seconds.
// Status 503 means that a coordinator is not ready, and the call may be repeated.
func (c *Client) SplitShards(ctx context.Context, shardCount int) error {
	return c.callAdmin(ctx, "split", map[string]any{"shards": shardCount}, nil)
}

// AddCoordinator adds the running coordinator with this cluster address. Replicas move after the call returns.
func (c *Client) AddCoordinator(ctx context.Context, address string) error {
	return c.callAdmin(ctx, "add", map[string]any{"address": address}, nil)
}

// RemoveCoordinator assigns the replicas of a coordinator to the others. They move after the call returns.
func (c *Client) RemoveCoordinator(ctx context.Context, name string) error {
	return c.callAdmin(ctx, "remove", map[string]any{"name": name}, nil)
}

// ReplaceCoordinator assigns the replicas of a coordinator to the running coordinator at address.
func (c *Client) ReplaceCoordinator(ctx context.Context, name, address string) error {
	return c.callAdmin(ctx, "replace", map[string]any{"name": name, "address": address}, nil)
}

// DecommissionHost removes a host from the registry, so that traces no longer wait for it or list it as unverified.
func (c *Client) DecommissionHost(ctx context.Context, name string) error {
	return c.callAdmin(ctx, "decommission", map[string]any{"name": name}, nil)
}

// ForceRecovery restarts the Raft groups that wait for a replica which will not return, from the newest log of a
// majority. With acceptDataLoss it also recovers a group from a minority, which may lose accepted triggers,
// and gives up the stored segments that no replica holds.
func (c *Client) ForceRecovery(ctx context.Context, acceptDataLoss bool) ([]Recovery, error) {
	var result struct{ Groups []Recovery }
	err := c.callAdmin(ctx, "force-recovery", map[string]any{"accept_data_loss": acceptDataLoss}, &result)
	return result.Groups, err
}

func (c *Client) callAdmin(ctx context.Context, operation string, parameters map[string]any, result any) error {
	return c.callJSON(ctx, http.MethodPost, "/api/v1/admin/"+operation, parameters, result)
}
