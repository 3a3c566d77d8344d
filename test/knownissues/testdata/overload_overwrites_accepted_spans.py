"""In overload, a hot host overwrites spans of admitted triggers before their keys reach it.

The nodes share two cores, and the hot hosts have about half a second of history. With --control no buffer wraps.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import BUG, CORRECT, IS_CONTROL, run_script

SETTINGS = {
    "warmup_s": 2,
    "duration_s": 15,
    "drain_s": 6,
    "fleet.hosts": 12,
    "fleet.services": 8,
    "fleet.hot_hosts": 2,
    "fleet.buffer_bytes": 500_000_000 if IS_CONTROL else 24_000_000,
    "background.wrap_s": 0,
    "background.hot_wrap_s": 0,
    "classes.0.rate_per_s": 2000,
    "triggers.0.rate_per_s": 300,
    "triggers.1.start_s": 1,
    "triggers.1.end_s": 14,
    "triggers.1.rate_per_s": 50_000,
}


def run_scenario():
    with tempfile.TemporaryDirectory() as directory:
        report_path, cpus = Path(directory, "report.json"), ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
        command = ["retrace-sim", "run", "scenarios/storm.yaml", "--node-cpus", cpus, "--report", report_path]
        subprocess.run(command + [f"--set={name}={value}" for name, value in SETTINGS.items()], check=False)
        report = json.loads(report_path.read_text())
    assert report["refusal_reasons"], "the run has no refusal"
    reasons = report["unaffected_partial_reasons"] or {}
    lost_count = sum(reasons[reason]["count"] for reason in ("evicted", "history_expired") if reason in reasons)
    return BUG if lost_count else CORRECT, f"lost_count={lost_count} min_history_s={report['min_history_s']}"


run_script(run_scenario, needs_namespace=True)
