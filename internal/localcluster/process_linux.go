package localcluster

import (
	"syscall"

	"github.com/prometheus/procfs"
)

// getProcessAttributes gives a node its own process group, so that a terminal's SIGINT reaches only the launcher.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// readProcessUsage returns zero values for a process that has exited.
func readProcessUsage(pid int) (usage Usage) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := process.Stat(); err == nil {
		usage.CPUSeconds = stat.CPUTime()
	}
	if status, err := process.NewStatus(); err == nil {
		usage.PeakRSSBytes = int64(status.VmHWM)
	}
	return usage
}

// isProcessStopped reports whether no thread of the process can run.
func isProcessStopped(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // A process that has exited has none.
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "t" {
			return false
		}
	}
	return true
}
