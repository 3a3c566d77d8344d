//go:build !linux

package visitstream

import "errors"

// ConfigureSocket fails, because a stream needs the TCP_INFO of Linux.
func ConfigureSocket(int) error { return errors.ErrUnsupported }

func readPeerState(int) (peerState, error) { return peerState{}, errors.ErrUnsupported }
