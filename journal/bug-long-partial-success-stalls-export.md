# H31: a long partial success stops the export of a shard

- **Found by:** a model that tested the fix of D15 and wrote none of the code.
- **Symptom:** The destination answered with a partial success of 100 KB. The shard repeated that request without limit and exported no later trace.
- **Cause:** The client reads 64 KiB of a response. That prefix was not valid protobuf, so it counted as a web page.
- **Fix:** A prefix that starts as a partial success, in protobuf or JSON, is a delivery. Forwarding uses the same client.
- **Test:** `TestLongResponseIsADeliveryOnlyIfItIsAPartialSuccess`.
- **Cost:** None known.
