package uplink

import (
	"errors"
	"fmt"
)

// Status describes the connections to the cluster.
type Status struct {
	ConnectionCount     int `json:"coordinator_connection_count"`
	ShardCount          int `json:"shard_count"`
	LedShardCount       int `json:"led_shard_count"`
	PendingTriggerCount int `json:"pending_trigger_count"`

	hasUnconfirmedSettings bool
}

// GetStatus returns the current Status.
func (u *Uplink) GetStatus() Status {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	status := Status{ConnectionCount: len(u.connections), ShardCount: len(u.routes), PendingTriggerCount: u.triggers.count}
	status.hasUnconfirmedSettings = u.hasUnconfirmedSettings
	for _, shardRoute := range u.routes {
		if shardRoute.hasLeader() {
			status.LedShardCount++
		}
	}
	return status
}

// CheckReady returns an error unless the leader of every shard is connected.
func (u *Uplink) CheckReady() error {
	switch status := u.GetStatus(); {
	case status.ConnectionCount == 0:
		return fmt.Errorf("no coordinator is connected: --coordinators=%v", u.options.Addresses)
	case status.ShardCount == 0:
		return errors.New("no coordinator has sent a shard map: the cluster is starting, or needs 'retrace admin init'")
	case status.LedShardCount < status.ShardCount:
		return fmt.Errorf("%d of %d shards have a connected leader", status.LedShardCount, status.ShardCount)
	case status.hasUnconfirmedSettings:
		return errors.New("no quorum of the metadata group has confirmed the cluster settings, " +
			"or they need 'retrace admin settings set' with the key redaction after a forced recovery")
	}
	return nil
}
