# D6: `retrace delete` removes traces that its filter excludes

**Found by** a model that tested the operator's tools and wrote none of the code.

**Symptom.** `--has-error=false`, the first of two `--service` flags and `--attribute KEY=` were ignored or accepted, with exit status 0.

**Cause.** `client.Query` omits zero values, the last of repeated flags won, and only a wholly empty flag was refused. `--max-duration 0s`
and a zero `--to` had the same fault.

**Fix.** Each of these forms is an error. All but the empty attribute are errors of `retrace list` too.

**Test.** `TestDeleteRefusesAFilterThatItWouldIgnore`.

**Cost.** A script that repeats a filter flag fails.
