package testutil

import (
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// BindWithoutListening returns a loopback address that refuses connections until the function is called.
func BindWithoutListening(t testing.TB) (address string, startListener func() net.Listener) {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	file := os.NewFile(uintptr(descriptor), "socket")
	t.Cleanup(func() { _ = file.Close() })
	require.NoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	name, err := syscall.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", name.(*syscall.SockaddrInet4).Port), func() net.Listener {
		require.NoError(t, syscall.Listen(descriptor, syscall.SOMAXCONN))
		listener, err := net.FileListener(file)
		require.NoError(t, err)
		return listener
	}
}
