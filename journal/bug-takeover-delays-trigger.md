# H20: a takeover delayed the answer to a trigger

- **Found by:** A model that tested the agent and wrote none of the code.
- **Symptom:** 503 after 14 s.
- **Cause:** The relay ignored the request's deadline.
- **Fix:** It ends with the request's context.
- **Test:** `TestRelayedTriggerEndsWithItsContext`.
- **Cost:** None known.
