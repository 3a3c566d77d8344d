# A136: a failover below retracehttp is `call_unresolved` if net/http reports no failure

- **Found by:** a model that tested the last client fixes and wrote none of the code.
- **Symptom:** A base transport injected each attempt. The first one timed out in its dial, used `Transport.Dial`, or was refused by a proxy. The whole trace was `incomplete`.
- **Cause:** Since the fix of W130, an attempt expects no callee only if a hook has reported its failed lookup, dial or handshake. These three failures reach no hook before the response.
- **Failed attempt:** Counting an attempt with no connection as failed passed the expected failure. It also exempted the call of a mirror that is still connecting, which gives
  the same hooks, so `TestBaseTransportExpectsACalleeForEachAttemptThatIsNotKnownToFail` failed. That is A135. Undoing the fix of W130 would let a partial trace be `complete`, which is worse.

**Open.** `TestFailoverAfterAnUnreportedRefusalExpectsOneCallee` is the expected failure.
