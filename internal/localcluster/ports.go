package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
)

// Reserved ports lie below the ephemeral ranges of Linux (from 32768) and macOS (from 49152), so no outgoing
// connection takes the port of a node that is down.
const (
	firstReservablePort = 10000
	portBlockSize       = 32
	portBlockCount      = (32768 - firstReservablePort) / portBlockSize
)

// ReservePorts returns count free loopback ports that no other caller on this machine gets before release is
// called. The first 31 are consecutive. Ports are reserved in blocks, by listening on the first port of each.
func ReservePorts(count int) (ports []int, release func(), err error) {
	var locks []net.Listener
	release = func() {
		for _, lock := range locks {
			lock.Close()
		}
	}
	// A random start makes it unlikely that a client of a cluster that has just stopped reaches the new one.
	firstBlock := rand.IntN(portBlockCount / 4)
	for offset := 0; offset < portBlockCount && len(ports) < count; offset++ {
		lockPort := firstReservablePort + (firstBlock+offset)%portBlockCount*portBlockSize
		lock, err := net.Listen("tcp", formatAddress(lockPort))
		if err != nil {
			continue
		}
		locks = append(locks, lock)
		if block := listPorts(lockPort+1, portBlockSize-1); checkPortsFree(block) == nil {
			ports = append(ports, block...)
		}
	}
	if len(ports) < count {
		release()
		return nil, nil, fmt.Errorf("found %d free ports, expected %d", len(ports), count)
	}
	return ports[:count], release, nil
}

// choosePorts returns the ports of the coordinators followed by those of the agents.
func (c *Cluster) choosePorts(coordinatorPortCount, agentPortCount int) ([]int, error) {
	const defaultCoordinatorPort, defaultAgentPort = 7480, 4317
	var ports []int
	switch {
	case c.options.BasePort != 0:
		ports = listPorts(c.options.BasePort, coordinatorPortCount+agentPortCount)
	case c.options.DefaultPorts:
		ports = slices.Concat(listPorts(defaultCoordinatorPort, coordinatorPortCount), listPorts(defaultAgentPort, agentPortCount))
	default:
		ports, release, err := ReservePorts(coordinatorPortCount + agentPortCount)
		if err == nil {
			c.cleanups = append(c.cleanups, release)
		}
		return ports, err
	}
	if err := checkPortsFree(ports); err != nil {
		return nil, fmt.Errorf("%w; --base-port selects other ports", err)
	}
	return ports, nil
}

func listPorts(first, count int) []int {
	ports := make([]int, count)
	for index := range ports {
		ports[index] = first + index
	}
	return ports
}

func checkPortsFree(ports []int) error {
	for _, port := range ports {
		if err := checkPortFree(port); err != nil {
			return fmt.Errorf("bind %s: %w", formatAddress(port), err)
		}
	}
	return nil
}

// checkPortFree excludes forks while its socket is open, because a child's copy of the socket would keep port bound.
// It cannot use net.Listen, which also takes ForkLock on macOS.
func checkPortFree(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }
