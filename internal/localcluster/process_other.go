//go:build !linux

package localcluster

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// getProcessAttributes leaves a node in the launcher's process group, because there is no parent-death signal.
func getProcessAttributes() *syscall.SysProcAttr { return nil }

// readProcessUsage reports the current RSS as the peak. It returns zero values for a process that has exited.
func readProcessUsage(pid int) Usage {
	var kibibytes, minutes int64
	var seconds float64
	if _, err := fmt.Sscanf(queryProcess(pid, "rss=,time="), "%d %d:%f", &kibibytes, &minutes, &seconds); err != nil {
		return Usage{}
	}
	return Usage{CPUSeconds: float64(60*minutes) + seconds, PeakRSSBytes: kibibytes << 10}
}

// isProcessStopped reports whether no thread of the process can run.
func isProcessStopped(pid int) bool {
	state := queryProcess(pid, "state=")
	return state == "" || state[0] == 'T'
}

// queryProcess returns an empty string for a process that has exited.
func queryProcess(pid int, columns string) string {
	output, _ := exec.Command("ps", "-o", columns, "-p", strconv.Itoa(pid)).Output()
	return strings.TrimSpace(string(output))
}

// RaisePriority has an effect only on Linux.
func RaisePriority() (restore func()) { return func() {} }

func restoreThreadPriority() {}
