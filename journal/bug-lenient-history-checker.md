# V3: the checker of recorded histories allowed what the promises forbid

**Found by** a model that reviewed the project's checks and wrote none of the code.

**Symptom.** `test/promises` passed while a repeated trigger kept a trace `collecting` without limit, and while a 202 preceded storage.

**Cause.** It restarted the 40 s at each trigger, and checked stored spans only in finished reads. It gave every host the retries and the
7 s margin of a stock SDK. It also let a resubmitted trigger change a status.

**Fix.** The 40 s run through further triggers. `accepted_before_stored` reports a `collecting` read that follows a 202 and lacks a span
that a connected host held before that trigger. Retries excuse only a host to which the workload sent stock spans, and the margin is 2 s
if neither the host nor the request has any. The allowance for resubmissions belongs to A13.

**Tests.** `TestCheckerDetectsEachViolation` has a case for each rule. In its sample record the first read now overlaps the trigger,
because it has no spans; the cases for retries now have a stock span.

**Cost.** None for the product. Twelve runs with ten seeds on an overloaded machine had no violation of the new rules.
