//go:build !linux

package tuning

import "errors"

// ReleaseExecutablePages needs Linux.
func ReleaseExecutablePages() error { return errors.ErrUnsupported }

// ReleaseExecutablePagesAgain needs Linux.
func ReleaseExecutablePagesAgain() {}
