# A27: a settings update commits twice, or commits and answers 409

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** With one coordinator paused, a mute was applied again after a later unmute, and the committed unmute got 409.

**Cause.** The API inferred the outcome from the settings that it read up to 3 s after the commit, and took a later revision for a lost
race.

**Fix.** The metadata state keeps a hash of each of the last 32 revisions, so a node can tell whether its update gave the next one. That
also holds if the leader's answer was lost. Without that hash the answer is 503.

**Test.** `TestSettingsUpdateThatIsOvertakenCommitsOnce`.

**Cost.** One optional field, `settings_digests`, of at most 2 KB in the metadata state.
