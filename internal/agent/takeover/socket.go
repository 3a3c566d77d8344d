package takeover

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	socketName      = "takeover.sock"
	maxSocketCount  = 16
	maxMessageBytes = 256 << 20
)

// Listen creates the takeover socket in a buffer directory whose lock the caller holds. Only the agent's user may connect.
// The socket's file outlives the listener.
func Listen(directory string) (listener *net.UnixListener, err error) {
	err = useAddress(directory, func(address *net.UnixAddr) error {
		if err := os.Remove(address.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if listener, err = net.ListenUnix("unix", address); err != nil {
			return err
		}
		listener.SetUnlinkOnClose(false)
		if err := os.Chmod(address.Name, 0o600); err != nil {
			return errors.Join(err, listener.Close())
		}
		return nil
	})
	return listener, err
}

// Dial connects to the agent that uses a buffer directory.
func Dial(directory string) (conn Conn, err error) {
	err = useAddress(directory, func(address *net.UnixAddr) error {
		conn.UnixConn, err = net.DialUnix("unix", nil, address)
		return err
	})
	return conn, err
}

// IsPeerAbsent reports whether err says that no agent runs, or that it exited during an exchange.
func IsPeerAbsent(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ECONNREFUSED) ||
		errors.Is(err, io.EOF) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
}

// useAddress calls use with the socket's address. An address has at most 107 bytes, so on Linux it names the directory
// by a descriptor.
func useAddress(directory string, use func(*net.UnixAddr) error) error {
	opened, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer opened.Close()
	if runtime.GOOS == "linux" {
		directory = fmt.Sprintf("/proc/self/fd/%d", opened.Fd())
	}
	return use(&net.UnixAddr{Net: "unix", Name: filepath.Join(directory, socketName)})
}

// Conn carries JSON messages with a 4-byte length prefix, and sockets with them.
type Conn struct{ *net.UnixConn }

// Send writes message and passes duplicates of sockets.
func (conn Conn) Send(message any, sockets ...syscall.Conn) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	if err := conn.writePrefix(len(body), sockets, nil); err != nil {
		return err
	}
	_, err = conn.Write(body)
	return err
}

// writePrefix nests one Control call for each socket, because a descriptor is valid only during that call.
func (conn Conn) writePrefix(length int, sockets []syscall.Conn, descriptors []int) (writeErr error) {
	if len(sockets) == 0 {
		var rights []byte
		if len(descriptors) > 0 {
			rights = unix.UnixRights(descriptors...)
		}
		_, _, err := conn.WriteMsgUnix(binary.LittleEndian.AppendUint32(nil, uint32(length)), rights, nil)
		return err
	}
	raw, err := sockets[0].SyscallConn()
	if err != nil {
		return err
	}
	err = raw.Control(func(descriptor uintptr) {
		writeErr = conn.writePrefix(length, sockets[1:], append(descriptors, int(descriptor)))
	})
	return errors.Join(err, writeErr)
}

// Receive reads the next message. The caller closes the sockets, also after an error.
func (conn Conn) Receive(message any) (sockets []*os.File, err error) {
	var prefix [4]byte
	control := make([]byte, unix.CmsgSpace(4*maxSocketCount))
	byteCount, controlBytes, _, _, err := conn.ReadMsgUnix(prefix[:], control)
	if err != nil {
		return nil, err
	}
	if sockets, err = parseSockets(control[:controlBytes]); err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(conn, prefix[byteCount:]); err != nil {
		return sockets, err
	}
	length := binary.LittleEndian.Uint32(prefix[:])
	if length > maxMessageBytes {
		return sockets, fmt.Errorf("message has %d bytes, expected at most %d", length, maxMessageBytes)
	}
	body := make([]byte, length)
	if _, err := io.ReadFull(conn, body); err != nil {
		return sockets, err
	}
	return sockets, json.Unmarshal(body, message)
}

// Exchange is Send followed by Receive.
func (conn Conn) Exchange(request, response any, sockets ...syscall.Conn) ([]*os.File, error) {
	if err := conn.Send(request, sockets...); err != nil {
		return nil, err
	}
	return conn.Receive(response)
}

func parseSockets(control []byte) (sockets []*os.File, err error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	descriptors, err := unix.ParseUnixRights(&messages[0])
	for _, descriptor := range descriptors {
		sockets = append(sockets, os.NewFile(uintptr(descriptor), "inherited socket"))
	}
	return sockets, err
}
