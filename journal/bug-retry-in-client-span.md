# A131: a retry loop in the service's own client span gives call_unresolved

- **Found by:** a model that tested the fixes of the clients and wrote none of the code.
- **Symptom:** Each attempt injected the span and then called an instrumented client. With two attempts, the whole trace was `incomplete` in all three plug-ins.
- **Cause:** Since the fix of W101 each injection has a new call ID, but the span stayed marked as overwritten, so no child matched its second call.
- **Fix:** A new call ID clears the mark. A carrier with the breadcrumb of an earlier injection no longer counts as the latest one, whose callee it would hide.
- **Test:** `TestRetryLoopInAClientSpanExpectsOneCalleeForEachAttempt`, `TestChildWithEarlierHeadersDoesNotHideTheLatestCall`.
- **Cost:** Two more string searches in an injection below an injected client span. Speed was not measured. W14 applies to each attempt, as it did to the first.
