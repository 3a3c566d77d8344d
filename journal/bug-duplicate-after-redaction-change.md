# W22: a span is returned twice if the redaction changes between two triggers

**Found by** a model that tested the status of traces and wrote none of the code.

**Symptom.** The root appeared redacted and unredacted, with the warning `span_id_reused`.

**Cause.** A new pin reads stored spans from the ring again under the current redaction, and readers removed only equal copies.

**Fix.** Two spans with one ID are duplicates if they differ only in values that one of them has redacted. Skipping the stored prefix of a
pin was not built: it would miss a span that an exporter sends again after the change.

**Test.** `TestCopiesThatDifferOnlyInRedactionAreDuplicates`.

**Cost.** One more pass over a trace that has a reused span ID and a redacted value. Not measured.
