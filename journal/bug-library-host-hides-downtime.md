# W21: a host with only Go library input hides its downtime

It was a known limit, which a model that wrote none of the code reproduced on the real programs.

- **Symptom:** A trace was `complete` without the host's first stock span, whose export had failed.
- **Cause:** The downtime counted only for traces with a gap.
- **Fix:** The leader ignores `IsGapOnly`.
- **Test:** `TestCoverageAppliesOnlyToTheOverlappingPeriod`, `TestLibraryLosesNothingWhileAgentIsDown`.
- **Cost:** A restart without `--takeover`, or a pause of over 10 s, leaves the traces of that time `incomplete` for good, although the library loses nothing. In one run of smoke-faults.yaml with all fixes of the status, `complete` fell from 100% to 83%.
