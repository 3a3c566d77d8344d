package localcluster

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/encoding/bytesize"
	"github.com/dalmora-pay/retrace/internal/network/transport"
)

// A coordinator has an API port and a cluster port. An agent has a gRPC port and an HTTP port.
const portsPerNode = 2

// defineNodes assigns addresses, directories and a command line to each node.
func (c *Cluster) defineNodes() error {
	portsPerCoordinator := portsPerNode
	if c.options.Partitionable {
		portsPerCoordinator++ // The last port is the relay's.
		c.relay = newRelay()
		c.cleanups = append(c.cleanups, c.relay.close)
	}
	coordinatorPortCount := portsPerCoordinator * c.options.Coordinators
	ports, err := c.choosePorts(coordinatorPortCount, portsPerNode*len(c.options.HostNames))
	if err != nil {
		return err
	}
	coordinatorPorts := slices.Collect(slices.Chunk(ports[:coordinatorPortCount], portsPerCoordinator))
	peers := slices.Clone(c.options.CoordinatorAddresses)
	for _, nodePorts := range coordinatorPorts {
		peers = append(peers, formatAddress(nodePorts[portsPerCoordinator-1]))
	}
	for index, nodePorts := range coordinatorPorts {
		c.Coordinators = append(c.Coordinators, c.defineCoordinator(index, nodePorts, strings.Join(peers, ",")))
	}
	for index := range c.options.HostNames {
		c.Agents = append(c.Agents, c.defineAgent(index, ports[coordinatorPortCount+portsPerNode*index:], strings.Join(peers, ",")))
	}
	if c.relay != nil {
		for index, node := range c.Coordinators {
			if err := c.relay.listen(node, formatAddress(coordinatorPorts[index][1])); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) defineCoordinator(index int, ports []int, peers string) *Node {
	node := c.newNode(fmt.Sprintf("coordinator-%d", index))
	node.APIURL = "http://" + formatAddress(ports[0])
	node.ClusterAddress = formatAddress(ports[len(ports)-1])
	node.MarkDirectory = filepath.Join(c.runtimeDirectory, node.Name)
	node.Client = client.New(node.APIURL, c.AdminToken)
	if c.options.StallableDisks {
		node.diskGate = new(diskGate)
	}
	node.Command = slices.Concat(c.buildCommandPrefix(node, transport.RoleCoordinator), []string{
		"--name", node.Name,
		"--mark-dir", node.MarkDirectory,
		"--api-address", formatAddress(ports[0]),
		"--cluster-address", formatAddress(ports[1]),
		"--advertise-address", node.ClusterAddress,
		"--peers", peers,
	}, c.options.CoordinatorFlags)
	return node
}

func (c *Cluster) defineAgent(index int, ports []int, peers string) *Node {
	node := c.newNode(c.options.HostNames[index])
	node.Host = node.Name
	node.GRPCAddress = formatAddress(ports[0])
	node.HTTPURL = "http://" + formatAddress(ports[1])
	node.SocketPath = filepath.Join(c.runtimeDirectory, fmt.Sprintf("%d.sock", index))
	node.BufferDirectory = filepath.Join(c.runtimeDirectory, node.Name)
	node.Client = client.New(node.HTTPURL, c.AdminToken)
	node.Command = slices.Concat(c.buildCommandPrefix(node, transport.RoleAgent), []string{
		"--host", node.Name,
		"--buffer-dir", node.BufferDirectory,
		"--buffer-size", bytesize.Size(c.options.getBufferBytes(node.Name)).String(),
		"--socket", node.SocketPath,
		"--grpc-address", node.GRPCAddress,
		"--http-address", formatAddress(ports[1]),
		"--coordinators", peers,
	}, c.options.AgentFlags)
	return node
}

func (c *Cluster) newNode(name string) *Node {
	return &Node{
		Name:          name,
		DataDirectory: filepath.Join(c.options.DataDirectory, name),
		LogPath:       filepath.Join(c.options.DataDirectory, logDirectoryName, name+".log"),
	}
}

// buildCommandPrefix returns the executable, the subcommand and the flags that both roles have.
func (c *Cluster) buildCommandPrefix(node *Node, role transport.Role) []string {
	command := []string{c.options.Binary, string(role), "--data-dir", node.DataDirectory}
	cpuList := c.options.CPUList
	if role == transport.RoleCoordinator && c.options.CoordinatorCPUList != "" {
		cpuList = c.options.CoordinatorCPUList
	}
	if cpuList != "" {
		command = slices.Insert(command, 0, "taskset", "--cpu-list", cpuList)
	}
	if c.options.Niceness > 0 {
		command = slices.Insert(command, 0, "nice", "-n", fmt.Sprint(c.options.Niceness))
	}
	if c.options.CredentialsDirectory != "" {
		command = append(command, "--credentials-dir", c.getCredentialsDirectory(role))
	}
	if c.relay != nil {
		command = append(command, "--source-address", c.relay.assignSourceAddress(node).String())
	}
	return command
}

func (c *Cluster) getCredentialsDirectory(role transport.Role) string {
	return filepath.Join(c.options.CredentialsDirectory, string(role))
}
