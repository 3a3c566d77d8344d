# A10: the Jaeger search returns wrong traces, or silently none

**Found by** a model that tested the connectors and wrote none of the code.

**How it showed.** A search for the operation `GET ` or the tag `"v1"` returned the trace of `GET` or `v1`. A trace with 20,000 indexed values was not found, with no warning.

**Cause.** Jaeger's literal values went through the trimming and unquoting of `/api/v1`. The endpoint did not look for possible matches.

**Fix.** It quotes such values, and fills the rest of `limit` with possible matches, each with a warning.

**Test.** `TestJaegerSearchKeepsSpaceAndQuotes`, `TestJaegerSearchReturnsPossibleMatchesWithWarning`.

**Cost.** One more search of the index for a short result. Not measured.
