# H4: Python's extract raises for a read-only dictionary

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** `propagate.extract(flask.request.args)` gave status 500.
- **Cause:** The plug-in wrote to every subclass of `dict`.
- **Fix:** It ignores the error and marks the visit with `:k`, as the other three clients do.
- **Test:** The carrier `read_only_dict` of `TestInboundBreadcrumbIsRemovedOrReportedAsKept`.
- **Cost:** None.
