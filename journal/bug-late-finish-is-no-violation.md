# V4: the simulator counted no violation for a late status

**Found by** a model that reviewed the project's checks and wrote none of the code.

**Symptom.** Runs in which thousands of traces finished after over 40 s reported zero violations.

**Cause.** The checker only counted them as `slow_finishes`, because time without a leader is exempt and it did not measure that time.

**Fix.** `late_finish` subtracts the coordinators' faults, as the simulator injected them, and 10 s after each.

**A first attempt** counted from the first acceptance, for every request. That is unsound: `first_finished_at` moves with a further trigger
or a late span. So the rule counts from the latest acceptance, and omits requests whose own hosts had a fault. `test/promises` covers those by polling.

**Test.** `TestLateFinishIsAViolation`. **Cost.** None for the product.
