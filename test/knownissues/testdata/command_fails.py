"""Usage: command_fails.py PATTERN COMMAND... The bug appears if COMMAND fails and its output matches PATTERN."""

import sys

from harness import check_command, run_script

run_script(lambda: check_command(sys.argv[2:], sys.argv[1]))
