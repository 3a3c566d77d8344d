package coordinator

import (
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/coordinator/export"
	"github.com/dalmora-pay/retrace/internal/coordinator/membership"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/store"
	"github.com/dalmora-pay/retrace/internal/system/tuning/budget"
)

const defaultBroadcastBytesPerSecond = 250_000_000

// Config holds the settings of a coordinator node.
type Config struct {
	ClusterAddress    string
	IndexedAttributes []string
	// BroadcastBytesPerSecond applies to each shard that the node leads. Zero selects the default.
	BroadcastBytesPerSecond int64
	Budget                  *budget.Budget // Nil is unlimited.
	Transport               transport.Config
	Membership              membership.Config
	Store                   store.Config
	Export                  export.Config
}

// RegisterFlags binds the fields to flags.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.ClusterAddress, "cluster-address", "127.0.0.1:7481", "listen address for agents and other coordinators")
	flags.StringSliceVar(&c.IndexedAttributes, "indexed-attributes", nil,
		"attribute keys to make searchable, such as payment.id; use the same list on every coordinator")
	bytesize.RegisterFlag(flags, &c.BroadcastBytesPerSecond, "broadcast-budget", defaultBroadcastBytesPerSecond,
		"bytes per second and shard for repeating the trigger feed to agents that have missed it")
	c.Transport.RegisterFlags(flags)
	c.Membership.RegisterFlags(flags)
	c.Store.RegisterFlags(flags)
	c.Export.RegisterFlags(flags)
}
