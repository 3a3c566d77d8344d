# F1, F2: a refused export left a partial trace `complete`, and a paused sender blocked others

- **Found by:** A model that ran the agent with misconfigured and paused exporters.
- **Symptom:** A zstd export got 415, and its trace was `complete` with 3 of 5 spans. A process that paused in an upload made another's export fail after 8 s, and itself got 400.
- **Cause:** Only a request whose body was read could record a loss. One request at a time had the large buffer, for up to 20 s. A read timeout counted as a malformed request.
- **Fix:** zstd is accepted. An unknown encoding, content type or path, a body in another format than declared, and oversized headers are losses, and give the host the export wait. A timeout gets 503.
  A sender that is silent for 0.5 s gives up its turn and keeps its bytes, or gets 503 if memory is short. A refused request that is searched to its end marks only its own traces.
- **Test:** `TestUnreadableExportIsALossAndAStrayRequestIsNot`, `TestUnknownGRPCEncodingIsALoss`, `TestStalledSenderGivesUpTheMappingSlotAndLosesNothing`, `TestConcurrentZstdBatchesStayInMemoryBudget`.
- **Cost:** One misconfigured exporter makes every trace of its time `incomplete` until it is fixed. A request with a token that was never valid is still no loss, so that a stranger cannot do that.

The first version allocated the window that a zstd frame declares. A streaming encoder declares 8 MiB, so an agent of 8 MB refused every such batch. No match reaches before the start
of the content, so the agent now lowers the window to its request limit, and admits requests by their windows.
