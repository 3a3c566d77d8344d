# The query engine

## Problem

On a stored storm, Retrace could not say how many requests failed, in which service, or that one version was the cause. A search for one service's errors fetched every candidate to one node and
failed after 10 s, from 300,000 small traces on. Jaeger's conditions applied to different spans, and so gave wrong results.

## One evaluator, and an index that only rules out

The alternatives were to answer queries from columns, or from a summary per trace. Both are a second definition of every operator, which has to agree with the first on duplicates, superseded spans and
absent parents. Here `traceql` evaluates the spans that a read returns, and the [index](span-index.md) supplies candidates. Unindexed data needs no other code, and a damaged index costs only time.

The price is a read of each result: 0.22 ms of processor time for a trace of 100 KB in a metrics query, and 0.33 ms in a search by regular expression. A page of 50 took 80 to 90 ms on one processor. To keep that from
growing with the shards, each is first asked only for its expected share of the page.

A seeded test compares searches and sums with a plain evaluation, while the index is partly built, merged, purged, expired, reopened and damaged.

## Aggregates are sampled

A million traces of 100 KB take 220 s of processor time to read. Columns would be exact, and cost too much disk. So a shard reads its candidates in the order of a hash of their IDs until its time is up. Any prefix of that order
is a uniform sample, so the rate needs no estimate in advance, shards of different speed each have their own, and a repeated query reads the same traces. A selective query has few candidates and is exact.

The unit of the sample is a trace, whose spans are not independent, so the variance comes from sums per trace. A test checks the confidence intervals against the exact values of 20 seeds.

One node with one processor for queries held 1.2 million traces of `scenarios/storm.yaml`, and was getting about 13,000 more each second. `compare` and the errors by service each took 1.53 to 1.56 s, in three runs.
They read 3,600 to 4,800 and 22,000 to 24,000 candidates, gave the rate of the failing service within 1.5%, and named the bad version first. With the index deleted they took 1.53 to 1.57 s, with the same first value
and an error of 3%.

## Compare

| Option | Why not |
|---|---|
| Selected spans against all others | The attributes of the failing operation would rank first, whatever the cause. The baseline is the same operation's other spans. |
| All attributes in one list | A status code differs by definition, and would always win. Such outcomes are a list of their own. |
| Only a span's own attributes | A customer is usually on the root span, and the error far below. Spans inherit the root's attributes. |
| A baseline of only the pairs of operation and value that the selected spans have | With 64 operations, a value was expected only where it had been seen, so noise ranked as a cause: 14.7% against 12.5%. The baseline now counts every frequent value in every frequent operation. |
| No answer for an operation with no other spans | That was the first realistic run: the bad version was the service's only one, so every span failed. The resource of such an origin is now compared with all other processes. The version then ties with whatever else only those processes have. |
| The baseline's own variance | It is zero for a rare value that the baseline lacks by chance, and random failures had four causes. It is now at least that of the selected share. |

## Not done

A summary per file would make counts by service exact at any size. Nothing needed that yet, and it would be a second definition of a count.
