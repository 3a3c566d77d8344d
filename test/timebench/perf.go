package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

// kernelCategories classifies a kernel stack by the first pattern that one of its functions matches.
var kernelCategories = []struct {
	name    string
	pattern *regexp.Regexp
}{
	{"net", regexp.MustCompile(` (tcp_|unix_|sock_|inet_|net_rx_action)`)},
	{"file", regexp.MustCompile(` (shmem_file_|shmem_fallocate|ext4_|xfs_|vfs_fsync|do_fsync|filemap_read|blk_)`)},
	{"fault", regexp.MustCompile(` (asm_exc_page_fault|do_madvise)`)},
	{"sched", regexp.MustCompile(`schedule|futex|epoll|nanosleep|try_to_wake_up|eventfd|timerfd`)},
	{"kernel", regexp.MustCompile(``)},
}

// sampleCounts holds the count of processor samples by role and category.
type sampleCounts map[string]map[string]float64

func (counts sampleCounts) formatShares(role string) string {
	var total float64
	for _, count := range counts[role] {
		total += count
	}
	return formatHighest(counts[role], len(counts[role]), 100/total)
}

// sampleProcessors records for 10 s. It calls waitForEnd before it decodes the samples, so that decoding does not load the run.
func sampleProcessors(ctx context.Context, rolesByPID map[int]string, waitForEnd func()) (sampleCounts, error) {
	directory, err := os.MkdirTemp("", "retrace-timebench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "perf.data")
	record := exec.CommandContext(ctx, "perf", "record", "--all-cpus", "--event=cpu-clock", "--freq=97", "-g", "--kernel-callchains",
		"--synth=no", "--no-buildid", "--output="+path, "sleep", "10")
	if output, err := record.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("perf record: %w: %s", err, output)
	}
	waitForEnd()
	output, err := exec.CommandContext(ctx, "perf", "script", "--input="+path, "--fields=pid,ip,sym").Output()
	if err != nil {
		return nil, fmt.Errorf("perf script: %w", err)
	}
	counts := sampleCounts{}
	for _, role := range roles {
		counts[role] = map[string]float64{}
	}
	for sample := range strings.SplitSeq(string(output), "\n\n") {
		header, stack, _ := strings.Cut(strings.TrimSpace(sample), "\n")
		if pid, err := strconv.Atoi(strings.TrimSpace(header)); err == nil && rolesByPID[pid] != "" {
			counts[rolesByPID[pid]][classifyStack(stack)]++
		}
	}
	return counts, nil
}

func classifyStack(stack string) string {
	const kernelAddressPrefix = "ffff"
	for _, category := range kernelCategories {
		if strings.HasPrefix(strings.TrimSpace(stack), kernelAddressPrefix) && category.pattern.MatchString(stack) {
			return category.name
		}
	}
	return "user"
}
