package model

import "os"

// HostStrategy selects how the hosts of a request are found. Any value other than the constants selects traversal.
// journal/finding-hosts.md compares them.
type HostStrategy string

const (
	// StrategyRootHint is traversal with the root's host in every breadcrumb. It shortens the path from a leaf, and
	// costs header and buffer bytes on every request. The Go library reads it.
	StrategyRootHint HostStrategy = "root"
	// StrategyBroadcast follows no breadcrumb. It needs two round trips at any depth, and every agent handles every
	// trigger. Coordinators read it.
	StrategyBroadcast HostStrategy = "broadcast"
)

// GetHostStrategy returns the value of RETRACE_HOST_STRATEGY.
func GetHostStrategy() HostStrategy { return HostStrategy(os.Getenv("RETRACE_HOST_STRATEGY")) }
