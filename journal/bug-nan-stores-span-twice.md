# W240: a span with a NaN is returned twice

- **Found by:** A model that tested the agent and the connectors and wrote none of the code.
- **Symptom:** A span with a NaN attribute, sent once as JSON and once as protobuf, was returned twice, with the warning `span_id_reused`.
- **Cause:** `HashContent` hashed the bits of a double. Go's NaN, which the JSON reader produces, has other bits than that of most SDKs.
- **Fix:** All NaNs have one hash. The hash is computed on a read, so stored traces are corrected too.
- **Test:** `TestContentHashIsTheSameForEveryNaN`.
- **Cost:** One comparison per field of a span whose ID occurs twice. Not timed.
