# A17: a fault before the request is listed

It was a known limit, which a model that wrote none of the code reproduced on the real programs.

- **Symptom:** A whole trace lists a host whose fault ended some seconds before the request.
- **Cause:** A span that arrives at once looks like one that waited and has a clock that is ahead.
- **Fix:** None. Trusting the timestamp gives partial `complete` traces (W12), which is worse. `TestSimulation` still fails with seeds 93207509 and 94248305.
