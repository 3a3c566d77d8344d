package visitstream

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// ConfigureSocket prepares the socket of a stream.
func ConfigureSocket(descriptor int) error {
	return errors.Join(
		// The kernel then enlarges the receive buffer, and acknowledges without delay what the agent has not read yet.
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 256<<10),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		// One second is the least that the kernel takes.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 1),
		// A peer that has not answered for two minutes is taken to be gone, as after the crash of a sandbox.
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, 120),
	)
}

func readPeerState(descriptor int) (peerState, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return peerState{}, err
	}
	silence := time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
	return peerState{silence: silence, probeCount: int(info.Probes)}, nil
}
