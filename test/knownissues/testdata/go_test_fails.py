"""Usage: go_test_fails.py PACKAGE TEST [--control]. Runs a Go test that calls testutil.StartKnownIssue."""

import os
import sys

from harness import IS_CONTROL, check_command, run_script

os.environ["RETRACE_KNOWN_ISSUE"] = "control" if IS_CONTROL else "bug"
command = ["go", "test", "-count=1", "-v", "./" + sys.argv[1], "-run", f"^{sys.argv[2]}$"]
run_script(lambda: check_command(command, r"Messages:\s+known issue", success_pattern="--- PASS"))
