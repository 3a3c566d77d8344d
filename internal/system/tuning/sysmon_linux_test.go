package tuning

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// On SIGQUIT the runtime first prints the stack of the thread that received it. That ends the process, so a child does it.
func TestFoundThreadRunsTheMonitor(t *testing.T) {
	const childVariable = "TUNING_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		threadID, err := findMonitorThread()
		require.NoError(t, err)
		require.NoError(t, unix.Tgkill(os.Getpid(), threadID, unix.SIGQUIT))
		time.Sleep(time.Minute)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, _ := child.CombinedOutput()
	threadStack, _, _ := strings.Cut(string(output), "\ngoroutine 1 ")
	require.Contains(t, threadStack, "runtime.sysmon()", "ReduceMonitorWakeups would change another thread with this Go version")
}
