# W16: redacting `*name*` hides a dead host

**Found by** a model that tested the guards and wrote none of the code.

**Symptom.** A trace was `complete` with 5 of 7 spans. Its only service was `[REDACTED]`, which also broke search and `edge_services`.

**Cause.** The resource's `service.name` was redacted, although the registry, the settings and the manual use the original name.

**Fix.** The redactor keeps a resource's `service.name`.

**Test.** `TestServiceNameIsNotRedacted`.

**Cost.** No key or pattern hides a service name.
