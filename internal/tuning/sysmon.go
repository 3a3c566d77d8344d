package tuning

import (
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
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return fmt.Errorf("list threads: %w", err)
	}
	defer threads.Close()
	// The kernel lists threads in order of creation, and the monitor is the first that the runtime creates.
	threadIDs, err := threads.Readdirnames(2)
	if err != nil {
		return fmt.Errorf("list threads: %w", err)
	}
	path := "/proc/" + threadIDs[len(threadIDs)-1] + "/timerslack_ns"
	if err := os.WriteFile(path, strconv.AppendInt(nil, timerSlack.Nanoseconds(), 10), 0); err != nil {
		return fmt.Errorf("set timer slack: %w", err)
	}
	return nil
}
