# A100: each publish through pika gives call_unresolved

- **Found by:** a model that tested the clients and connectors and wrote none of the code.
- **Symptom:** With the Python plug-in, each message of a `BlockingConnection` made a whole trace `incomplete`.
- **Cause:** The instrumentation wraps `BlockingChannel.basic_publish` and the `Channel.basic_publish` below it. Both producer spans inject into one map of headers,
  and only client spans could overwrite a call.
- **Fix:** A producer span of pika takes the call ID of an open one above it whose context is in the carrier. The outer layer sends nothing itself, so this
  hides no consumer. Other nested producer spans keep their own calls, because the outer one may have sent the headers (W14).
- **Test:** `TestOnlyTheLayersOfPikaShareTheCallOfAMessage`.
- **Cost:** One comparison of the scope for each producer span. Speed was not measured.
