package rawsocket

import (
	"syscall"
	"unsafe"
)

func readSocket(descriptor int, buffer []byte) (int, error) {
	return callKernel(syscall.SYS_READ, descriptor, buffer)
}

func writeSocket(descriptor int, data []byte) (int, error) {
	return callKernel(syscall.SYS_WRITE, descriptor, data)
}

func callKernel(trap uintptr, descriptor int, buffer []byte) (int, error) {
	count, _, errno := syscall.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
