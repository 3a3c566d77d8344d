package tuning

import (
	"errors"
	"io/fs"
	"os"
	"strconv"
	"testing"
)

func TestReduceMonitorWakeupsChangesOneThread(t *testing.T) {
	if err := ReduceMonitorWakeups(); errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		t.Skipf("needs Linux and CAP_SYS_NICE: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		t.Fatal(err)
	}
	var changed []string
	for _, thread := range threads {
		if slack, _ := os.ReadFile("/proc/" + thread.Name() + "/timerslack_ns"); string(slack) == "1000000\n" {
			changed = append(changed, thread.Name())
		}
	}
	if len(changed) != 1 || changed[0] == strconv.Itoa(os.Getpid()) {
		t.Errorf("expected one changed thread other than the main thread %d, actual %q", os.Getpid(), changed)
	}
}
