# W19: Python's install() misses earlier tracers and later exporters

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Unsampled spans of an earlier tracer were absent from a `complete` trace. A later exporter made it `inferred`.
- **Cause:** Each tracer keeps the sampler from its creation, and only the existing processors were wrapped.
- **Fix:** `install` finds the provider's tracers through the garbage collector, and wraps `add_span_processor`. Node.js already updated its tracers,
  and Java attaches before any exists.
- **Test:** `TestPythonInstallCoversEarlierTracersAndLaterExporters`.
- **Cost:** One scan of the heap at the start; not measured.
