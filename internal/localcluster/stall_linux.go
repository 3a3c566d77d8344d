package localcluster

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncSystemCalls wait until written data is on the disk.
var syncSystemCalls = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_SYNCFS, unix.SYS_SYNC_FILE_RANGE, unix.SYS_MSYNC}

// exitPollMilliseconds bounds the time for which the goroutine of a gate outlives its process.
const exitPollMilliseconds = 100

// notification and notificationResponse are struct seccomp_notif and struct seccomp_notif_resp of seccomp_unotify(2).
type notification struct {
	id uint64
	_  [72]byte
}

type notificationResponse struct {
	id    uint64
	_     int64
	_     int32
	flags uint32
}

// interceptSyncs routes syncSystemCalls of the calling thread, and of the processes that it starts, through the gate until
// exited is closed. The thread must be locked, and must end with its goroutine, because a filter cannot be removed.
//
// A seccomp notification needs no privilege and no code in the node, and works on any file system, tmpfs included.
func (g *diskGate) interceptSyncs(exited <-chan struct{}) error {
	instructions := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // Offset 0 is the call's number.
	for index, number := range syncSystemCalls {
		instructions = append(instructions, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(syncSystemCalls) - index)})
	}
	instructions = append(instructions,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs for a disk stall: %w", err)
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// Without SPEC_ALLOW, some kernels restrict speculative execution in a filtered process, which would slow the node.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter for a disk stall: %w", errno)
	}
	go g.releaseSyncs(listener, exited)
	return nil
}

// releaseSyncs lets each intercepted call continue once the gate is open.
func (g *diskGate) releaseSyncs(listener uintptr, exited <-chan struct{}) {
	defer unix.Close(int(listener))
	for {
		select {
		case <-exited:
			return
		default:
		}
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, exitPollMilliseconds); err != nil || ready[0].Revents&unix.POLLIN == 0 {
			continue
		}
		// Both requests fail only if a signal has interrupted the call. The node then repeats it, or is dead.
		var received notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&received))); errno != 0 {
			continue
		}
		g.waitUntilOpen()
		response := notificationResponse{id: received.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
	}
}
