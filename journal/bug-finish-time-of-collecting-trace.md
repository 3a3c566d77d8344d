# A145: a collecting trace has a finish time in the year 1

**Found by** a model that tested the settings and read interfaces and wrote none of the code.

**Symptom.** The Jaeger and Tempo APIs gave it `retrace.finished_at=0001-01-01T00:00:00.000000Z`.

**Cause and fix.** The annotation formatted the zero time. It now omits the attribute.

**Test.** `TestAnnotationOfACollectingTraceHasNoFinishTime`. **Cost.** None.
