// Package localcluster runs a cluster on one machine, each node as a child process.
//
// Options.DataDirectory holds one directory per node, logs/NAME.log and cluster.json. Buffers, Raft marks and agent
// sockets are in a runtime directory on tmpfs, which Close deletes. On Linux the kernel kills the nodes when the
// launcher dies, and the next Start deletes the runtime directory that it left.
package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/network/httpapi"
	"github.com/dalmora-pay/retrace/internal/network/transport"
	"github.com/dalmora-pay/retrace/internal/system/durable"
)

const (
	descriptionFile = "cluster.json"
	initializedFile = "initialized"
)

// Options describes a cluster.
type Options struct {
	Binary        string // Path of the retrace executable.
	DataDirectory string
	HostNames     []string // One agent each.
	BufferBytes   int64    // Per agent.
	// BufferBytesByHost replaces BufferBytes for the hosts that it names.
	BufferBytesByHost map[string]int64
	Coordinators      int
	Shards            int // Zero selects the default.
	// CoordinatorAddresses, with Coordinators zero, connects the agents to coordinators that run elsewhere.
	CoordinatorAddresses []string
	// BasePort selects consecutive ports. Otherwise DefaultPorts selects ports from 7480 and 4317, and with
	// neither, free ports are reserved. A cluster can be resumed only on the same coordinator ports.
	BasePort     int
	DefaultPorts bool
	// Partitionable routes cluster traffic through relays in this process, for Cluster.Partition. Linux only.
	Partitionable bool
	// StallableDisks routes the coordinators' fsync calls through this process, for Node.StallDisk. Linux only.
	StallableDisks bool
	// CredentialsDirectory is the output of "retrace admin credentials". It enables mutual TLS and tokens.
	CredentialsDirectory string
	AgentFlags           []string
	CoordinatorFlags     []string
	CPUList              string // Restricts all nodes to these CPUs, in the syntax of taskset. Linux only.
	CoordinatorCPUList   string // Replaces CPUList for coordinators.
	Niceness             int    // A positive value lowers the scheduling priority of all nodes.
}

func (o *Options) getBufferBytes(hostName string) int64 {
	return cmp.Or(o.BufferBytesByHost[hostName], o.BufferBytes)
}

// Cluster is a running local cluster. Its methods are safe for concurrent use.
type Cluster struct {
	Coordinators []*Node `json:"coordinators"`
	Agents       []*Node `json:"agents"` // In the order of Options.HostNames.
	// AdminToken is empty if the coordinators have no credentials.
	AdminToken string `json:"-"`

	options          Options
	runtimeDirectory string
	relay            *relay // Nil unless Options.Partitionable.
	cleanups         []func()
	closeOnce        sync.Once
}

// GetHostNames returns the names agent-0 to agent-(count-1).
func GetHostNames(count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = fmt.Sprintf("agent-%d", index)
	}
	return names
}

// Start creates or resumes a cluster and returns once every node is ready. ctx bounds only the start.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster := &Cluster{options: options}
	err := cluster.prepare()
	if err == nil {
		err = cluster.launch(ctx)
	}
	if err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// prepare acquires the directories and ports, and defines the nodes.
func (c *Cluster) prepare() (err error) {
	for _, path := range []*string{&c.options.Binary, &c.options.DataDirectory, &c.options.CredentialsDirectory} {
		if *path != "" {
			if *path, err = filepath.Abs(*path); err != nil {
				return err
			}
		}
	}
	if c.options.CredentialsDirectory != "" && c.options.Coordinators > 0 {
		c.AdminToken, err = httpapi.ReadToken(httpapi.GetTokenPath(c.getCredentialsDirectory(transport.RoleCoordinator), httpapi.ScopeAdmin))
		if err != nil {
			return err
		}
	} else if directory := findCredentialsFlag(c.options.CoordinatorFlags); directory != "" {
		// Only the first start needs the token, and initialize reports its absence.
		c.AdminToken, _ = httpapi.ReadToken(httpapi.GetTokenPath(directory, httpapi.ScopeAdmin))
	}
	if err := c.acquireDataDirectory(); err != nil {
		return err
	}
	if err := c.acquireRuntimeDirectory(); err != nil {
		return fmt.Errorf("create the directory for buffers: %w", err)
	}
	return c.defineNodes()
}

// findCredentialsFlag returns the --credentials-dir of a node that has these arguments and inherits the environment.
func findCredentialsFlag(arguments []string) string {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.ParseErrorsAllowlist.UnknownFlags = true
	directory := flags.String("credentials-dir", os.Getenv("RETRACE_CREDENTIALS_DIR"), "")
	_ = flags.Parse(arguments) // The node reports an invalid argument.
	return *directory
}

func (c *Cluster) launch(ctx context.Context) error {
	if err := startNodes(ctx, c.Coordinators); err != nil {
		return err
	}
	if err := c.initialize(ctx); err != nil {
		return err
	}
	if err := WaitUntilReady(ctx, c.Coordinators...); err != nil {
		return err
	}
	if err := startNodes(ctx, c.Agents); err != nil {
		return err
	}
	if err := WaitUntilReady(ctx, c.Agents...); err != nil {
		return err
	}
	description, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(c.options.DataDirectory, descriptionFile), append(description, '\n'))
}

func startNodes(ctx context.Context, nodes []*Node) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for _, node := range nodes {
		if groupContext.Err() == nil {
			group.Go(node.Start)
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// initialize creates the cluster on the first start only, so that emptied disks never silently become a new cluster.
func (c *Cluster) initialize(ctx context.Context) error {
	markerPath := filepath.Join(c.options.DataDirectory, initializedFile)
	if _, err := os.Stat(markerPath); err == nil || len(c.Coordinators) == 0 {
		return nil
	}
	const defaultReplicaCount = 3
	err := pollWhileRunning(ctx, c.Coordinators, func(ctx context.Context) error {
		err := c.Coordinators[0].Client.Initialize(ctx, c.options.Shards, min(defaultReplicaCount, len(c.Coordinators)))
		if client.HasStatus(err, http.StatusConflict) {
			return nil
		}
		return err
	})
	if client.HasStatus(err, http.StatusUnauthorized) {
		return fmt.Errorf("initialize the cluster, which needs admin.token in --coordinator-flag=--credentials-dir=DIRECTORY: %w", err)
	} else if err != nil {
		return fmt.Errorf("initialize the cluster: %w", err)
	}
	return durable.WriteFile(markerPath, nil)
}

// Close stops the nodes and deletes the runtime directory and cluster.json. It keeps the data directory.
func (c *Cluster) Close() {
	c.closeOnce.Do(func() {
		for _, nodes := range [][]*Node{c.Agents, c.Coordinators} {
			var group sync.WaitGroup
			for _, node := range nodes {
				group.Go(node.Stop)
			}
			group.Wait()
		}
		for _, cleanup := range slices.Backward(c.cleanups) {
			cleanup()
		}
	})
}
