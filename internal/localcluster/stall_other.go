//go:build !linux

package localcluster

import "errors"

func (*diskGate) interceptSyncs(<-chan struct{}) error {
	return errors.New("a disk stall requires Linux")
}
