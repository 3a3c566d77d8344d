# A117: a restart within the export wait after a request marks its trace, if that has a message

A model that tested the fix of [W32](bug-killed-callee-before-first-span.md) on the real programs, and wrote none of the code, found it.

- **Symptom:** In a fleet with no stock SDK, an unrelated agent restarted 3 s after a request. The whole trace listed it as `spans_dropped`, with `confirmed: false`.
- **Cause:** Such a trace now waits for `export_wait`, so the restart precedes its status. The host's OTLP ports were closed while a consumer's first export could have come.
- **Fix:** None exists. Take a second run in which a stock consumer on that host makes its first export during the restart, and gives up. Every Retrace process
  receives the same input in both runs, so `complete` here is a partial `complete` trace there. The wait stays, because W32 was such a trace. A takeover keeps the ports open.

**A failed attempt.** With `getFirstExportWait` returning zero, the reproduction on the real programs was `complete`. `TestMessageAwaitsTheFirstExportToAnyHost`, `TestMessageAwaitsTheFirstExportToANewBuffer` and
`TestHostThatFallsSilentInTheExportWaitOfAMessageIsListed` then failed. The change was discarded.

**Open.** test/knownissues has an expected failure.
