# A11: paging by duration skips a trace, and three parameters are misread

**Found by** a model that tested the connectors and wrote none of the code.

**How it showed.** A late span between two pages of `order=slowest` left its trace on no page. `service=&service=X` tested whole traces, Jaeger's `traceID` was ignored, and the service `/cart` had no operations.

**Cause.** The sort key changes with each revision, and the token named no snapshot. The span filter took the first value even if empty, unknown Jaeger parameters were dropped, and the router cleaned the path.

**Fix.** The token holds the end position of each shard's log at the first page, and all pages ignore later revisions. The filter takes the first value that is not empty, an unknown Jaeger parameter is an error, and the service is escaped before routing.

**Test.** `TestSlowestFirstPagesListEachTraceOnceWhileDurationsChange`, and the tests in `internal/api/search_parameters_test.go`.

**Cost.** The first page of `order=slowest` makes one more request to each shard; not measured. That request is new, so during an upgrade this order gives 503 until each shard has an upgraded replica.
