# A60: with card detection, a new agent stalled and triggers were refused

- **Found by** a model that timed the release against the previous one and wrote none of the code.
- **Symptom.** In `hot-host.yaml` with ten rules and redaction, pin p99 rose from 24 to 327 ms. At 3,000 triggers/s on a shared machine, a tenth were refused, starting in the first second.
- **Cause.** The list of card separators had grown from 25 to 50 forms, in an order in which package regexp merged few prefixes. The filter builds its DFA under
  the buffer's lock, and each new transition visits every alternative. On random IDs that took 0.85 s, where the previous list took 0.2 s.
- **Fix.** The expression lists the separators sorted, and the same text then takes 0.25 s. In the same run no trigger was refused, and pin p99 fell from 198 to 27 ms (one run each).
- **Test.** `TestCardPrefixHasOneAlternativePerFirstCharacter`.
- **Cost.** None: the expression matches the same text.
- **Without effect.** Any count of separators in place of up to three made the program a third as long, but not faster.
