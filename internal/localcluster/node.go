package localcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dalmora-pay/retrace/client"
)

const stopTimeout = 8 * time.Second

// Node is one agent or coordinator. Its fields do not change, and its methods are safe for concurrent use.
// Its JSON form is the entry in cluster.json.
type Node struct {
	Name          string         `json:"name"`
	DataDirectory string         `json:"data_dir"`
	LogPath       string         `json:"log_file"`
	Command       []string       `json:"command"`
	Client        *client.Client `json:"-"` // Has the admin token.

	// Coordinators only.
	APIURL         string `json:"api_url,omitempty"`
	ClusterAddress string `json:"cluster_address,omitempty"` // The address that other nodes dial.
	MarkDirectory  string `json:"mark_dir,omitempty"`

	// Agents only.
	Host            string `json:"host,omitempty"` // Equal to Name.
	HTTPURL         string `json:"http_url,omitempty"`
	GRPCAddress     string `json:"grpc_address,omitempty"`
	SocketPath      string `json:"socket,omitempty"`
	BufferDirectory string `json:"buffer_dir,omitempty"`

	partitionID atomic.Uint64 // Two nodes reach each other if theirs are equal.
	diskGate    *diskGate     // Nil unless its disk can stall.

	mutex   sync.Mutex
	process *os.Process   // Nil unless the node is running.
	exited  chan struct{} // Closed once the last process has been reaped.
	usage   Usage         // CPU of the processes that exited, and the highest sampled RSS.
}

// MarshalJSON adds the current process ID to the fields.
func (n *Node) MarshalJSON() ([]byte, error) {
	type fields Node
	return json.Marshal(struct {
		PID int `json:"pid"`
		*fields
	}{n.GetPID(), (*fields)(n)})
}

// GetPID returns the process ID, or 0 if the node is not running.
func (n *Node) GetPID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.GetPID() != 0 }

// Exited returns a channel that is closed once the most recently started process has exited.
func (n *Node) Exited() <-chan struct{} {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.exited
}

// Start runs Command. It does not wait for readiness.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		return fmt.Errorf("start %s: it is running as process %d", n.Name, n.process.Pid)
	}
	return n.startProcessLocked(n.Command)
}

// Upgrade starts a second process of an agent with --takeover, and waits until the first has exited.
// After an error the first remains the node's process.
func (n *Node) Upgrade(ctx context.Context) error {
	n.sampleUsage()
	n.mutex.Lock()
	previous, previousExited := n.process, n.exited
	err := n.startProcessLocked(append(slices.Clone(n.Command), "--takeover"))
	n.mutex.Unlock()
	if err != nil || previous == nil {
		return err
	}
	select {
	case <-previousExited:
		return nil
	case <-n.Exited():
	case <-ctx.Done():
		n.Kill()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	select {
	case <-previousExited:
	default:
		n.process, n.exited = previous, previousExited
	}
	return fmt.Errorf("upgrade %s: the new process did not take over; %s ends with:\n%s", n.Name, n.LogPath, n.ReadLogTail())
}

func (n *Node) startProcessLocked(arguments []string) error {
	logFile, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getProcessAttributes()
	// One configuration file cannot be valid for both roles.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "RETRACE_CONFIG=") })
	started, exited := make(chan error), make(chan struct{})
	go n.superviseProcess(command, started, exited)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process, n.exited = command.Process, exited
	return nil
}

func (n *Node) superviseProcess(command *exec.Cmd, started chan<- error, exited chan struct{}) {
	// Linux sends the parent-death signal when the creating thread exits, so that thread must outlive the child.
	runtime.LockOSThread()
	restoreThreadPriority()
	var err error
	if n.diskGate != nil {
		err = n.diskGate.interceptSyncs(exited)
	}
	if err == nil {
		err = command.Start()
	}
	if started <- err; err != nil {
		close(exited)
		return
	}
	_ = command.Wait() // Faults make a failure status normal; the log has the cause of any other.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.usage.CPUSeconds += (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
	if n.process == command.Process {
		n.process = nil
	}
	close(exited)
}

// Kill sends SIGKILL and waits for the exit. Like Stop, Pause and Resume, it does nothing unless the node is running.
func (n *Node) Kill() {
	if n.sendSignal(syscall.SIGKILL) {
		<-n.Exited()
	}
	n.Client.Close()
}

// Terminate sends one SIGTERM, on which an agent drains and leaves the fleet. It does not wait for the exit.
func (n *Node) Terminate() { n.sendSignal(syscall.SIGTERM) }

// Stop sends SIGINT, on which an agent stays in the fleet, and waits for the exit. It kills a node that does not exit in time.
func (n *Node) Stop() {
	if n.sendSignal(syscall.SIGINT) {
		n.Resume()
		select {
		case <-n.Exited():
		case <-time.After(stopTimeout):
		}
	}
	n.Kill()
}

// Pause sends SIGSTOP and waits until every thread has stopped, so that the node's files no longer change.
func (n *Node) Pause() {
	for n.sendSignal(syscall.SIGSTOP) && !isProcessStopped(n.GetPID()) {
		time.Sleep(time.Millisecond)
	}
}

// Resume sends SIGCONT.
func (n *Node) Resume() { n.sendSignal(syscall.SIGCONT) }

// sendSignal reports whether the node was running.
func (n *Node) sendSignal(signal syscall.Signal) bool {
	n.sampleUsage() // The peak RSS cannot be read after the exit.
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process != nil {
		_ = n.process.Signal(signal) // It fails only if the process has just exited.
	}
	return n.process != nil
}

// Usage is the operating system's accounting for a set of nodes, including their earlier processes.
type Usage struct {
	CPUSeconds   float64 // The sum of user and system time.
	PeakRSSBytes int64   // The highest value of any one process.
}

// GetUsage returns the usage of nodes since their first start.
func GetUsage(nodes ...*Node) (total Usage) {
	for _, node := range nodes {
		usage := node.sampleUsage()
		total = Usage{CPUSeconds: total.CPUSeconds + usage.CPUSeconds, PeakRSSBytes: max(total.PeakRSSBytes, usage.PeakRSSBytes)}
	}
	return total
}

func (n *Node) sampleUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return n.usage
	}
	current := readProcessUsage(n.process.Pid)
	n.usage.PeakRSSBytes = max(n.usage.PeakRSSBytes, current.PeakRSSBytes)
	return Usage{CPUSeconds: n.usage.CPUSeconds + current.CPUSeconds, PeakRSSBytes: n.usage.PeakRSSBytes}
}
