package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/agent/buffer"
	"github.com/dalmora-pay/retrace/internal/cli/config"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

const (
	maxLocalAgents       = 1500
	maxLocalCoordinators = 64
	layoutFile           = "layout.yaml"
)

// clusterLayout holds the flags of "up" that the data directory saves.
type clusterLayout struct {
	agents, coordinators, shards, basePort int
	bufferBytes                            int64
}

func (l *clusterLayout) registerFlags(flags *pflag.FlagSet) {
	flags.IntVar(&l.agents, "agents", 4, "count of agents")
	flags.IntVar(&l.coordinators, "coordinators", 3, "count of coordinators")
	flags.IntVar(&l.shards, "shards", 0, "count of shards (default: chosen from the count of coordinators)")
	flags.IntVar(&l.basePort, "base-port", 0, "use consecutive ports from this one (default: from 7480 and from 4317)")
	bytesize.RegisterFlag(flags, &l.bufferBytes, "buffer-size", 64*bytesize.MB, "memory budget of each agent, at least 8MB")
}

// restore fills the flags that are not set from the layout of an earlier start, if there was one.
func (l *clusterLayout) restore(flags *pflag.FlagSet, path string) error {
	var saved clusterLayout
	savedFlags := pflag.NewFlagSet("", pflag.ContinueOnError)
	saved.registerFlags(savedFlags)
	if err := config.ApplyFile(savedFlags, path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := config.ApplyFile(flags, path); err != nil {
		return err
	}
	if l.coordinators != saved.coordinators || l.shards != saved.shards || l.basePort != saved.basePort {
		return fmt.Errorf("%s holds a cluster with --coordinators=%d --shards=%d --base-port=%d, which cannot change: omit these flags or use another --data-dir",
			filepath.Dir(path), saved.coordinators, saved.shards, saved.basePort)
	}
	return nil
}

func (l *clusterLayout) save(path string) error {
	return durable.WriteFile(path, fmt.Appendf(nil, "agents: %d\ncoordinators: %d\nshards: %d\nbase-port: %d\nbuffer-size: %d\n",
		l.agents, l.coordinators, l.shards, l.basePort, l.bufferBytes))
}

func (l *clusterLayout) validate() error {
	switch {
	case l.agents < 1 || l.agents > maxLocalAgents:
		return fmt.Errorf("--agents is %d, expected 1 to %d", l.agents, maxLocalAgents)
	case l.coordinators < 1 || l.coordinators > maxLocalCoordinators:
		return fmt.Errorf("--coordinators is %d, expected 1 to %d", l.coordinators, maxLocalCoordinators)
	case l.bufferBytes < buffer.MinSizeBytes:
		return fmt.Errorf("--buffer-size is %s, expected at least %s", bytesize.Size(l.bufferBytes), bytesize.Size(buffer.MinSizeBytes))
	}
	return nil
}
