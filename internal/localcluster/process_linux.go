package localcluster

import (
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// getProcessAttributes gives a node its own process group, so that a terminal's SIGINT reaches only the launcher.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// initialNiceness is the launcher's before RaisePriority. The system call returns 20 minus the niceness.
var initialNiceness = func() int {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // It fails only for invalid arguments.
	return 20 - priority
}()

// RaisePriority gives this process the highest priority until restore is called, so that nodes that saturate the
// machine do not delay it. The nodes that it starts do not inherit that. Without CAP_SYS_NICE it has no effect.
func RaisePriority() (restore func()) {
	const minNiceness = -20
	setProcessNiceness(minNiceness)
	return func() { setProcessNiceness(initialNiceness) }
}

func setProcessNiceness(niceness int) {
	// Each thread has its own niceness, which a new thread inherits. The second pass finds those that started during the first.
	for range 2 {
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, thread.PID, niceness)
		}
	}
}

// restoreThreadPriority undoes RaisePriority for the calling thread, and so for its children. That needs no privilege.
func restoreThreadPriority() { _ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, initialNiceness) }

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
