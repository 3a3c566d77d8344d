package localcluster

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dalmora-pay/retrace/client"
	"github.com/dalmora-pay/retrace/internal/system/filesystem"
)

func TestReservationsAreDisjoint(t *testing.T) {
	var reserved []int
	for range 40 {
		ports, release, err := ReservePorts(50)
		require.NoError(t, err)
		defer release()
		reserved = append(reserved, ports...)
	}
	slices.Sort(reserved)
	if highest := slices.Max(reserved); len(slices.Compact(reserved)) != 2000 || highest >= 32768 {
		t.Fatalf("ports repeat, or port %d is ephemeral", highest)
	}
}

// A child process holds a copy of each socket of its parent until its exec has finished.
func TestCheckedPortIsFreeWhileProcessesStart(t *testing.T) {
	ports, release, err := ReservePorts(1)
	require.NoError(t, err)
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	var launchers sync.WaitGroup
	defer launchers.Wait()
	defer cancel()
	for range 4 {
		launchers.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("true").Run()
			}
		})
	}
	for ctx.Err() == nil {
		require.NoError(t, checkPortsFree(ports))
	}
	listener, err := net.Listen("tcp", formatAddress(ports[0]))
	require.NoError(t, err)
	defer listener.Close()
	require.ErrorIs(t, checkPortsFree(ports), syscall.EADDRINUSE)
}

func TestFailedStartShowsTheLogAndReleasesTheDirectory(t *testing.T) {
	options := Options{Binary: filepath.Join(t.TempDir(), "retrace"), DataDirectory: t.TempDir(), Coordinators: 2}
	require.NoError(t, os.WriteFile(options.Binary, []byte("#!/bin/sh\necho unknown flag >&2\nexit 1\n"), 0o700))
	for range 2 {
		if _, err := Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "unknown flag") {
			t.Fatalf("error is %v, expected the node's log", err)
		}
	}
}

func TestOnlyUnlockedRuntimeDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(filepath.Join(parent, "locked"), 0o700), os.Mkdir(filepath.Join(parent, "unlocked"), 0o700)))
	lock, err := filesystem.Lock(filepath.Join(parent, "locked"))
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, removeUnlockedDirectories(parent))
	if entries, _ := os.ReadDir(parent); len(entries) != 1 || entries[0].Name() != "locked" {
		t.Fatalf("remaining entries are %v, expected only locked", entries)
	}
}

func TestUsageSurvivesARestart(t *testing.T) {
	node := &Node{Command: []string{"sh", "-c", "while :; do :; done"}, LogPath: filepath.Join(t.TempDir(), "log"), Client: client.New("", "")}
	require.NoError(t, node.Start())
	defer node.Stop()
	for GetUsage(node).CPUSeconds < 0.1 {
		time.Sleep(pollInterval)
	}
	node.Pause()
	before := GetUsage(node)
	node.Kill()
	require.NoError(t, node.Start())
	if after := GetUsage(node); after.CPUSeconds < before.CPUSeconds || after.PeakRSSBytes < before.PeakRSSBytes || before.PeakRSSBytes == 0 {
		t.Fatalf("usage fell from %+v to %+v", before, after)
	}
}

func TestPartitionIsSilentUntilItEnds(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has every address of 127.0.0.0/8")
	}
	ports, release, err := ReservePorts(2)
	require.NoError(t, err)
	defer release()
	cluster, agent, coordinator := &Cluster{relay: newRelay()}, new(Node), &Node{ClusterAddress: formatAddress(ports[0])}
	defer cluster.relay.close()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: cluster.relay.assignSourceAddress(agent).AsSlice()}}
	require.NoError(t, cluster.relay.listen(coordinator, formatAddress(ports[1])))
	listener, err := net.Listen("tcp", formatAddress(ports[1]))
	require.NoError(t, err)
	defer listener.Close()
	agentEnd, err := dialer.Dial("tcp", coordinator.ClusterAddress)
	require.NoError(t, err)
	defer agentEnd.Close()
	coordinatorEnd, err := listener.Accept()
	require.NoError(t, err)

	heal, err := cluster.Partition(agent)
	require.NoError(t, err)
	_, err = io.WriteString(coordinatorEnd, "pin")
	require.NoError(t, errors.Join(err, coordinatorEnd.Close(), agentEnd.SetReadDeadline(time.Now().Add(200*time.Millisecond))))
	if received, err := io.ReadAll(agentEnd); len(received) > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %q, %v during the partition; expected a timeout", received, err)
	}
	heal()
	require.NoError(t, agentEnd.SetReadDeadline(time.Now().Add(time.Minute)))
	if received, err := io.ReadAll(agentEnd); string(received) != "pin" || err != nil {
		t.Fatalf("read %q, %v after the partition; expected the data and the close", received, err)
	}
}
