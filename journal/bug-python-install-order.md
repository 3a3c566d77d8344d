# W19: Python's install() misses earlier tracers and later exporters

- **Found by:** a model that tested the clients and wrote none of the code.
- **Symptom:** Unsampled spans of an earlier tracer were absent from a `complete` trace. A later exporter made it `inferred`.
- **Cause:** Each tracer keeps the sampler from its creation, and only the existing processors were wrapped.
- **Fix:** A property of the class `Tracer` wraps the sampler of each of the provider's tracers at its first use, and `install` wraps
  `add_span_processor`. Node.js already updated its tracers, and Java attaches before any exists.
- **Test:** `TestPythonInstallCoversEarlierTracersAndLaterExporters`.
- **Cost:** One property call for each span; not measured.
- **Failed attempt:** Finding the tracers with `gc.get_objects()`, which omits them after `gc.freeze()`. A model that tested that fix and wrote none of
  the code found it.
