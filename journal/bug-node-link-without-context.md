# H29: a link with no context throws in Node.js

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `span.end()` threw a `TypeError` into the service.
- **Cause:** The plug-in read the context of every link.
- **Fix:** The processor and the encoder skip such a link.
- **Test:** `TestNodeLinkWithoutContextDoesNotThrow`.
- **Cost:** None.
