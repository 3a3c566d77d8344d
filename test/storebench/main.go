// Command storebench builds a local cluster with the pack count of a week of production data, and measures the work that could grow
// with it. Each trace gets a pack and a blob of its own, so the default size needs about 5 GB and 1.1 million inodes. It needs Linux.
// docs/storage.md has the results.
//
//	go run ./test/storebench --binary bin/retrace --directory /dev/shm/storebench
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"github.com/dalmora-pay/retrace/internal/localcluster"
)

const (
	coordinatorCount = 3
	// shardCount gives each coordinator the 12 replicas and 4 leaderships of one of 21 with 84 shards.
	shardCount = 12
	// stormPackInterval is the time in which a storm fills a pack of one shard.
	stormPackInterval = 3 * time.Second
	cpuInterval       = 30 * time.Second
)

var (
	binaryPath = pflag.String("binary", "", "path of the retrace executable")
	directory  = pflag.String("directory", "", "directory of the cluster, which a later run reuses")
	packCount  = pflag.Int("packs", 85_200, "packs on each coordinator")
	packBytes  = pflag.Int("pack-size", 1, "--pack-size of the coordinators")
	traceBytes = pflag.Int("trace-size", 12_400, "incompressible bytes in each trace; from 12,288 on they are erasure-coded")
	basePort   = pflag.Int("base-port", 8500, "first port")
	phases     = pflag.StringSlice("phases", []string{"idle", "writes", "backup", "refill"}, "measurements to run; hold keeps the cluster running until an interrupt")
)

type benchmark struct {
	*localcluster.Cluster
	ctx    context.Context
	filler *filler
}

func main() {
	if pflag.Parse(); *binaryPath == "" || *directory == "" {
		log.Fatal("--binary and --directory are required")
	}
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	b := benchmark{ctx: ctx}
	b.Cluster, err = localcluster.Start(ctx, localcluster.Options{
		Binary: *binaryPath, DataDirectory: filepath.Join(*directory, "cluster"), BasePort: *basePort, Coordinators: coordinatorCount, Shards: shardCount,
		HostNames: []string{"host"}, BufferBytes: 64 << 20,
		CoordinatorFlags: []string{"--store-parity=1", "--memory-limit=4GB", fmt.Sprint("--pack-size=", *packBytes)},
	})
	if err != nil {
		return err
	}
	defer b.Close()
	if b.filler, err = newFiller(ctx, b.Cluster); err != nil {
		return err
	}
	if err := b.filler.fillPacks(ctx, *packCount); err != nil {
		return err
	}
	measurements := map[string]func() error{"idle": b.measureIdle, "writes": b.measureWrites, "backup": b.measureBackup, "refill": b.measureRefill, "hold": b.holdCluster}
	for _, phase := range *phases {
		if measurements[phase] == nil {
			return fmt.Errorf("--phases has %q, expected idle, writes, backup, refill or hold", phase)
		}
		if err := measurements[phase](); err != nil {
			return fmt.Errorf("phase %s: %w", phase, err)
		}
	}
	return nil
}

// measureCores calls step once per stormPackInterval, and prints the mean CPU use of a coordinator.
func (b benchmark) measureCores(name string, step func() error) error {
	startTime, startUsage := time.Now(), localcluster.GetUsage(b.Coordinators...)
	for deadline := startTime; deadline.Sub(startTime) < cpuInterval; time.Sleep(time.Until(deadline)) {
		deadline = deadline.Add(stormPackInterval)
		if err := errors.Join(step(), b.ctx.Err()); err != nil {
			return err
		}
	}
	cpuSeconds := localcluster.GetUsage(b.Coordinators...).CPUSeconds - startUsage.CPUSeconds
	fmt.Printf("%s: %.3f core per coordinator\n", name, cpuSeconds/time.Since(startTime).Seconds()/coordinatorCount)
	return nil
}

// waitForSpanIndex returns once a coordinator has indexed the spans of all stored traces, which takes longer than the fill.
func (b benchmark) waitForSpanIndex(node *localcluster.Node) error {
	for ; ; time.Sleep(time.Second) {
		request, err := http.NewRequestWithContext(b.ctx, http.MethodGet, node.APIURL+"/metrics", nil)
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil || strings.Contains(string(text), "\nretrace_span_index_pending_bytes 0\n") {
			return err
		}
	}
}

func (b benchmark) measureIdle() error {
	time.Sleep(cpuInterval / 2) // The work of the start ends.
	for _, node := range b.Coordinators {
		if err := b.waitForSpanIndex(node); err != nil {
			return err
		}
	}
	return b.measureCores("idle", func() error { return nil })
}

func (b benchmark) measureWrites() error {
	return b.measureCores("one pack per shard in 3 s", func() error { return b.filler.storeRound(b.ctx) })
}

func (b benchmark) measureBackup() error {
	path := filepath.Join(*directory, "backup")
	defer os.RemoveAll(path)
	runCommand := func(label string, arguments ...string) error {
		startTime := time.Now()
		output, err := exec.CommandContext(b.ctx, *binaryPath, append(arguments, path, "--url", b.Coordinators[0].APIURL)...).Output()
		fmt.Printf("%s: %.1f s. %s", label, time.Since(startTime).Seconds(), output)
		return err
	}
	return errors.Join(runCommand("first backup", "admin", "backup"), b.filler.storeRound(b.ctx),
		runCommand("incremental backup", "admin", "backup"), runCommand("verification", "admin", "verify-backup"))
}

func (b benchmark) measureRefill() error {
	const reportInterval = 5 * time.Second
	node := b.Coordinators[coordinatorCount-1]
	node.Stop()
	if err := errors.Join(os.RemoveAll(node.DataDirectory), os.RemoveAll(node.MarkDirectory), node.Start()); err != nil {
		return err
	}
	startTime, reportedAt := time.Now(), time.Now()
	for err := node.Client.CheckReady(b.ctx); err != nil; err = node.Client.CheckReady(b.ctx) {
		if b.ctx.Err() != nil {
			return b.ctx.Err()
		}
		if time.Since(reportedAt) >= reportInterval {
			reportedAt = time.Now()
			fmt.Printf("  after %.0f s: %v\n", time.Since(startTime).Seconds(), err)
		}
		time.Sleep(250 * time.Millisecond)
	}
	seconds := time.Since(startTime).Seconds()
	var fileCount, byteCount int64
	err := filepath.Walk(node.DataDirectory, func(_ string, status os.FileInfo, err error) error {
		if err == nil && !status.IsDir() { // The coordinator deletes some files meanwhile.
			fileCount++
			byteCount += status.Size()
		}
		return nil
	})
	fmt.Printf("refill: %d files with %s in %.1f s, %s/s\n", fileCount, humanize.Bytes(uint64(byteCount)), seconds, humanize.Bytes(uint64(float64(byteCount)/seconds)))
	return err
}

// holdCluster lets the simulator run a storm against the coordinators.
func (b benchmark) holdCluster() error {
	var addresses, urls []string
	for _, node := range b.Coordinators {
		addresses = append(addresses, node.ClusterAddress)
		urls = append(urls, node.APIURL)
	}
	b.Agents[0].Stop()
	for b.Coordinators[0].Client.DecommissionHost(b.ctx, b.Agents[0].Host) != nil && b.ctx.Err() == nil { // It fails until the host counts as silent.
		time.Sleep(time.Second)
	}
	fmt.Printf("retrace-sim run SCENARIO --coordinator-addresses %s --api-urls %s\n", strings.Join(addresses, ","), strings.Join(urls, ","))
	<-b.ctx.Done()
	return nil
}
