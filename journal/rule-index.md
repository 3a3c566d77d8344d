# Rules for 600 services

## Problem

A rule had one service, one operation and one attribute, so it could not exclude a health check or list services. A file had at most 256, because every span
was tested against every rule, and each rule took 18 kB, or 114 kB with a statistic, on every host. One percentile rule for each of 600 services needed 68 MB.

## Design

- `where` is a TraceQL span filter. The query engine parses it and defines its result, and a property test compares 1,000 random rules with that definition.
- A rule that tests the service is compiled when a matching service first sends a span. A host runs about 30 of the 600 services.
- The other tests give *guards*: properties that a matching span must have and that a hash lookup finds. A rule is filed under the guard that the fewest other
  rules share, because `method = "POST" && id = "42"` must not be filed under the method. Within a guard, rules are ordered by their least duration, and split by whether they need an error.

## Measurements

Nanoseconds for each span with 2,000 rules, on one core of a busy AMD EPYC. The previous code took 298 ns for its ten rules.

| Workload | Service, status and duration only | With guards | With prefix guards | With one decoding for each attribute |
|---|---|---|---|---|
| Three rules for each service | 334 | 403 | 349 | 325 |
| Routes, each with a duration | 34 | 74 | 79 | 117 |
| Values of one attribute | 183,000 | 220 | 211 | 187 |
| Different attributes | 56,500 | 115 | 105 | 104 |
| URL prefixes | 336,000 | 353,000 | 276 | 223 |
| Bounds on one attribute | 110,000 | not run | 389,000 | 115,000 |

The first column was measured last, so it includes the shared decoding. Differences under 50% are within this machine's noise.

The ten rules now take 333 ns, 12% more (medians of seven alternating runs; every pair was slower or equal). Guards made them slower still, by about 5%,
so up to 16 rules are tested without guards. A change of all 2,000 rules stops ingest for 15 to 135 ms, most of it in the regular expression compiler.

## Not built

- An interval index for bounds on one attribute. Such rules differ by service or route in practice, which guards cover.
- A cache of the applicable rules for each span name. It would cover any expression on the name, but names with IDs in them would miss it on every span.
