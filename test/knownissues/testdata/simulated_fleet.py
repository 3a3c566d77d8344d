"""Losses under the load of retrace-sim. Usage: simulated_fleet.py NAME [--control]. Counts depend on the machine."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from harness import BUG, CORRECT, IS_CONTROL, run_named_scenario


def run_simulator(scenario, settings, *flags):
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        command = ["retrace-sim", "run", f"scenarios/{scenario}.yaml", "--report", report_path, *flags]
        subprocess.run(command + [f"--set={setting}" for setting in settings.split()], check=False)
        return json.loads(report_path.read_text())


def check_no_loss(report, *reasons):
    entries = report["unaffected_partial_reasons"] or {}
    lost_count = sum(entries[reason]["count"] for reason in reasons if reason in entries)
    return BUG if lost_count else CORRECT, f"{lost_count} traces that no fault affected have one of {reasons}"


def check_overload_with_short_history():
    """The nodes share two cores, and hot hosts have about half a second of history. In the control no buffer wraps."""
    settings = f"""warmup_s=2 duration_s=15 drain_s=8 fleet.hosts=12 fleet.services=8 fleet.hot_hosts=2
        fleet.buffer_bytes={500_000_000 if IS_CONTROL else 24_000_000} background.wrap_s=0 background.hot_wrap_s=0
        classes.0.rate_per_s=2000 triggers.0.rate_per_s=300
        triggers.1.start_s=1 triggers.1.end_s=14 triggers.1.rate_per_s=50000"""
    cpus = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    report = run_simulator("storm", settings, "--node-cpus", cpus)
    assert report["refusal_reasons"], "the run has no refusal"
    return check_no_loss(report, "evicted", "history_expired")


def check_drops_after_pause():
    """A hot plug-in host is paused for 15 s of a storm. In the control it is 1 s."""
    settings = f"""warmup_s=3 duration_s=35 drain_s=16 ingest.library=0 ingest.plugin=1 background.hot_wrap_s=6
        fleet.hosts=24 fleet.services=8 fleet.hot_hosts=1 classes.0.rate_per_s=2000 triggers.0.rate_per_s=400
        triggers.1.rate_per_s=17000 triggers.1.start_s=1 triggers.1.end_s=34
        faults.0.count=1 faults.0.duration_s=14 faults.1.count=1 faults.1.at_s=2
        faults.2.count=1 faults.2.at_s=4 faults.2.duration_s=11
        faults.3.at_s=6 faults.3.duration_s={1 if IS_CONTROL else 15}"""
    return check_no_loss(run_simulator("incident", settings, "--keep-priority", "--tick", "10ms"), "spans_dropped")


run_named_scenario(globals(), needs_namespace=True)
