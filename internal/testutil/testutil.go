// Package testutil polls for conditions and finds external programs in tests.
package testutil

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"
)

const (
	// Timeout bounds each wait. It is long enough for two busy cores, because no test asserts speed.
	Timeout         = 2 * time.Minute
	maxPollInterval = 25 * time.Millisecond
)

// WaitForSuccess calls check until it returns nil. After Timeout it fails the test with the last error.
func WaitForSuccess(t testing.TB, check func() error) {
	t.Helper()
	start := time.Now()
	for err := check(); err != nil; err = check() {
		elapsed := time.Since(start)
		if elapsed > Timeout {
			t.Fatalf("timeout after %s: %v", Timeout, err)
		}
		time.Sleep(min(time.Millisecond+elapsed/100, maxPollInterval))
	}
}

// WaitUntil is WaitForSuccess for a Boolean condition. description completes "expected that".
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	WaitForSuccess(t, func() error {
		if !condition() {
			return errors.New("expected that " + description)
		}
		return nil
	})
}

// RequireProgram returns the path of a program. If it is absent the test is skipped, or fails if CI=true.
func RequireProgram(t testing.TB, name, installationHint string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		stopTest := t.Skipf
		if os.Getenv("CI") == "true" {
			stopTest = t.Fatalf
		}
		stopTest("%v: %s", err, installationHint)
	}
	return path
}
