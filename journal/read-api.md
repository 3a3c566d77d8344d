# Reading traces: API, web UI and settings

## Batch reads

The simulator's checker reads about 10 million traces per storm through the public API. `BenchmarkReadTraces` measures server and
client together on one core, for traces of 10 spans, without the store (three runs, shared machine under heavy load):

| Option | Time per trace |
|---|---|
| One JSON request per trace | 221, 221, 223 µs |
| 1,000 traces per request, binary, with the spans as stored | 7.2, 10.7, 12.3 µs |

JSON would cost about 37 CPU-minutes per check. Both are kept: JSON for people, the batch for programs. One assembler feeds both,
and a test compares their results. The gains of batching and of the encoding were not measured separately.

## Empty results that looked like answers

The first search accepted any attribute key and returned nothing for one that was not indexed. During an incident that reads as
"this payment has no trace". It is now an error, as is an unknown parameter. In the same way the size library ignores commas, so
`1,5GB` would have been 15 GB; sizes with a comma are rejected.

Of 27 rewritten forms of a configuration file, 22 gave the same result. Three were rejected (a Markdown fence, a no-break space, a key
without a value), and two with removed content fell back to defaults.

## Waterfall

A canvas would lose text selection and accessibility, and one DOM row per span grows without bound. Neither was built. Rows have a
fixed height and only those near the viewport exist: under 100 for a chain of 10,000 spans, which was on screen 0.45 s after
navigation (one run, headless Chromium, shared machine).

## Grafana

Reading Grafana's Jaeger client showed two requests that Jaeger's own routes do not suggest. One version replaces the whole URL path
with `/api/traces` in a search, which drops `/jaeger`. It also leaves a slash in a service name unescaped. Both are served.
