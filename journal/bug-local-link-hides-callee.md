# W46: a link to a local producer hides its absent callee

- **Found by:** a model that tested the fix of A8 and wrote none of the code.
- **Symptom:** The consumer of a reply linked to the injected producer span of the request. The trace was `complete` without the request's killed
  callee, with all four clients.
- **Cause:** The empty visit of the link had no call ID, so it matched any call of that span.
- **Fix:** The visit of a link that is not remote has the linked span's ID as its call ID. Only a producer that ends with no injection records that ID.
- **Test:** `TestLocalLinkMatchesOnlyAnUninjectedProducer`, `TestLinkToInjectedProducerIsNoCallee`.
- **Cost:** None known. Released agents and coordinators read these records.
- **Failed attempt:** Looking up the state of the linked span. A link has none under the Java agent, and a producer that was still open was missed.
