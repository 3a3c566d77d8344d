# A15: overlapping takeovers and idle gRPC connections reported a loss

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** Whole traces listed `spans_dropped`.
- **Cause:** A process took the EOF of a replaced agent for the absence of any agent. The GOAWAY that answers a close counted as a request.
- **Fix:** The process dials again after EOF. Frames of stream 0 do not count.
- **Test:** `TestTakeoverDialsAgainAfterAConnectionWithoutAnOffer`, `TestOnlyRequestFramesAfterAnIdleCloseCountAsRefused`.
- **Cost:** None known.
