"""Usage: command_fails.py PATTERN COMMAND... The bug appears if COMMAND fails and its output matches PATTERN."""

import re
import subprocess
import sys

from harness import BUG, CORRECT, run_script


def run_scenario():
    result = subprocess.run(sys.argv[2:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if result.returncode == 0:
        return CORRECT, "the command succeeded"
    match = re.search(f".*({sys.argv[1]}).*", result.stdout)
    assert match, result.stdout[-2000:]
    return BUG, match[0].strip()


run_script(run_scenario)
