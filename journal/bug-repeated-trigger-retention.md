# D12: a repeated trigger does not extend the retention

**Found by.** A model that tested storage and wrote none of the code.

**Symptom.** With a retention of 30 s and one name triggered for 42 s, the trace lost all its spans.

**Cause.** The shard lists a repeated trigger once, with its first time. The store took that for the latest.

**Fix.** While a named trigger is pending, the store assumes that it was repeated until now. Expiry waits only for the pack that holds the trace's current first page.

**Test.** `TestRepeatedTriggerExtendsRetention`, which fails without the fix.

**Cost.** A trace that stays pending for longer than the expiry margin after its pack's last write is stored again, as after a long outage. Not measured.
