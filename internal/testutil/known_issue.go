package testutil

import (
	"os"
	"testing"
)

// KnownIssue is the message of the assertion that an open bug fails. test/knownissues tells that from a failed setup by it.
const KnownIssue = "known issue"

// StartKnownIssue skips the test of an open bug unless RETRACE_KNOWN_ISSUE is set, as test/knownissues does.
// With the value "control", the test must omit the cause of the bug, and pass.
func StartKnownIssue(t testing.TB) (isControl bool) {
	t.Helper()
	mode := os.Getenv("RETRACE_KNOWN_ISSUE")
	if mode == "" {
		t.Skip("expected failure: see test/knownissues")
	}
	return mode == "control"
}
