package tuning

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"time"
)

// timerSlack also bounds the extra time for which a blocking system call keeps other goroutines off its processor.
const timerSlack = time.Millisecond

// ReduceMonitorWakeups raises the timer slack of the monitor thread alone, so Go timers keep their precision. It needs Linux
// and CAP_SYS_NICE. After an error the process works as before.
//
// While any goroutine runs, that thread wakes up about every 70 µs: it sleeps for 20 µs, and Linux adds 50 µs of timer
// slack. It backs off only after a millisecond, so a process that works in short bursts pays for it all the time.
func ReduceMonitorWakeups() error {
	threadID, err := findMonitorThread()
	if err != nil {
		return fmt.Errorf("find the monitor thread: %w", err)
	}
	if err := os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", threadID), strconv.AppendInt(nil, timerSlack.Nanoseconds(), 10), 0); err != nil {
		return fmt.Errorf("set timer slack: %w", err)
	}
	return nil
}

// findMonitorThread assumes that the kernel lists threads in order of creation, and that the monitor is the first that the
// runtime creates. TestFoundThreadRunsTheMonitor checks both.
func findMonitorThread() (threadID int, err error) {
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return 0, err
	}
	defer threads.Close()
	names, err := threads.Readdirnames(2)
	if len(names) < 2 {
		return 0, errors.Join(errors.New("the process has one thread"), err)
	}
	return strconv.Atoi(names[1])
}
