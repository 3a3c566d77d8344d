# D18: Node.js stores map and bytes attributes as empty values

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** With `sdk-node` 0.303, such values were empty in a `complete` trace.
- **Cause:** The encoder had no case for them, nor for the attributes of a scope.
- **Fix:** It writes all three. The other clients already did.
- **Test:** `TestEncoderMatchesStockExporter`, which now also runs on 0.303. It sets no attribute of a scope.
- **Cost:** None.
