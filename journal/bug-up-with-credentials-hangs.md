# H25: a first `retrace up` with credentials hangs

**Found by** a model that tested the web UI and wrote none of the code.

**Symptom.** With `--coordinator-flag=--credentials-dir=...`, the command printed nothing until its timeout of 3 minutes.

**Cause.** It sent `init` without a token, and retried the 401.

**Fix.** It reads `admin.token` from that directory, and a 401 ends the start with the remedy.

**Test.** `TestFirstStartWithCredentialsInTheFlagsOfNodes`.

**Cost.** None known.
