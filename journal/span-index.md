# The span index

## Problem

A storm leaves 3.6 million traces a minute, and only declared attributes were searchable. One processor decodes and tests under a million spans per
second, so a search for any other attribute in 180,000 traces of 100 KB took about 32 s, and erasing one customer from a week of traces about 60 hours.
A declared key was no better at scale: a search opened the table of each of a node's 85,200 packs, and took 14.7 s with eight at once. It also said
that nothing matched among the traces from before the declaration.

The goals: a rare value or a substring in half the time of VictoriaTraces; one payment in 1 s at that pack count, eight at once; at most 25% more disk;
2,000 traces of 100 KB per second on 3 processors; and no more than 5% of a storm's goodput.

## Data

`test/querybench` builds the traces of `scenarios/full-size-traces.yaml`: 200 spans of 500 bytes, stored in 22.7 KB. Each span has a unique address,
query string, port and size, so a trace has about 1,000 distinct values. That is the hard case for any index. All times are from a 32-core AMD EPYC whose load was between 25 and
200 during the runs, so they are upper bounds, and processor times varied by 30% between rounds.

## Designs

| Per trace of 100 KB | Parquet file per pack | The same with Bloom filters | Hashes of all values, and small dictionaries |
|---|---|---|---|
| Bytes | 9,036 (40%) | 10,286 (45%) | 2,948 (13%) |
| Processor time to build, first versions in one run | 1.7 ms | 1.6 ms | 0.87 ms, with one merge |
| One value, for each pack | | 58 µs to open the file and test a filter in memory | 0.8 µs: 16 µs for a file of about 20 packs |
| Substring of a key that is unique to each span, for each pack | 32 to 35 ms | The same | About 900 ms: a scan |
| Errors by service, for each pack | 7 ms to decode three columns | The same | A sample of the candidates |

The Parquet file used `parquet-go` with one column per key, dictionaries for keys with few values, delta encodings and Zstandard. That is its best case: it had no
span IDs and a schema made for the data. Commit 4eba5d55 has it.

Parquet wins scans and exact aggregates, and loses the rest. Span data is erasure-coded at 1.5 times its size, but each of three replicas needs an index, so
45% of a copy is 80% more disk. A filter per pack is also too many: 85,200 of them take 4.9 s for one query. So the index keeps hashes, and merges files.

### What the hashes cost

To find the rows of a value among N rows with F false ones takes log2(N/F) + 1.5 bits for each value, however the data is divided. The first plan, a 32-bit hash per pack with a Bloom filter
for each group of packs, paid for that twice: 36 bits by calculation. One sorted list that is merged needs only 23. Its 30-bit hashes give a false trace in a million for these spans, or about
220 reads for a node's week.

A dictionary has no postings of its own. A condition is tested on its values, and their hashes give the rows. With 30 bits a purge could not tell whether a value remained:
in a file with 70 million terms, 6% of the deleted values would collide with another and stay, in plain text. So the values of dictionaries have 48 bits.

### Rows are pages, not spans or traces

A posting for each span would need 8 more bits and lose the repetitions within a trace. The price is that `a && b` selects traces in which different spans have `a` and `b`. That fails only for
the common pairs, since nearly every stored trace has some error and some slow span, so those are terms of their own: a service with a name, an error, or its longest span.

Indexing a whole trace again with each revision would double the work for stock SDKs, whose spans come late. A later page is a row that is marked as a continuation, and a condition on two spans
selects `(a and b) or (continuation and (a or b))`. The seeded test found one hole in that: with a trigger name in the first page and the only span of the time range in the second, neither row
was a candidate. Run on 40 seeds, it found another: the slowest-first order took the bound of a trace's first candidate, and so skipped a longer span in a later page.

The status is not in the index, because it changes without a revision.

## Steps

| Change | Before | After |
|---|---|---|
| A fast path for integers, and no pass over a span for absent events, links and status messages (three alternating rounds) | 820, 808, 1,054 µs per trace | 658, 744, 826 |
| No dictionary for a key with over four values per trace | The same | 597, 639, 692; and 2,948 to 2,810 bytes |
| Predicting the next key | The same | 605, 549, 751: within the noise |
| Several files in one task, buckets of 128 terms and a one-word Rice decoder, together (4,500 files) | 177 to 202 ms per query | 71 to 94 |
| Testing the longest literal of an expression first (180,000 traces; a key with few values, and one with a value per trace) | 44 and 165 ms | 5 and 16 |

## Results

179,190 traces of 100 KB on one node with four processors, of which queries may use one. VictoriaTraces `d1682f028` had the same spans and all four processors, with its files in memory. The ranges are the medians of three alternating rounds. The substrings were timed again after the last step.

| Query | Retrace, ms | VictoriaTraces, ms | Processor time, ms |
|---|---|---|---|
| One value of `url.query` | 1.8 to 2.1 | 15 to 17 | 2.4 and 55 |
| Substring of `http.route`, no match | 5 (39 to 49 in those rounds) | 531 to 565 | 6 and 2,040 |
| Substring of a request ID, one per trace | 15 to 23 (163 to 177 in those rounds) | 368 to 387 | 22 and 1,490 |
| Substring of `url.query`, unique to each span | **over 50,000** | 424 to 554 | over 54,000 and 1,800 |
| Disk, MB | 4,128 and 469 of index | 3,440 | |

The last substring was a miss, which [token columns](substring-search.md) have since removed.

With 85,175 packs of one small trace each, and merges turned off to leave the 4,596 files that full packs would have, one value took 71 to 94 ms, and eight searches at once 585 to 666 ms, on one processor with a warm page cache.
The idle node used 0.02 processors. At full size each search would add about 220 false reads, and on a cold disk two random reads for each file. 

### From disk

A week's index is 670 GB on a node, so it is not in memory. The 179,190 large traces were indexed into 1,200 files, which is about what a node searches for the third of its 85,200 packs that it [builds](index-builder.md).
Each row has three runs in each of two alternating rounds, with one processor for queries.

| One value, ms | One search, from disk | Eight at once, from disk | Eight at once, in memory |
|---|---|---|---|
| Each lookup waits for its two reads | 215 to 396 | 1,159 to 1,592 | 160 to 186 |
| 16 readers first fetch the buckets of the next 64 files | 104 to 227 | 578 to 1,391 | 225 to 284 |

This is still an emulation. The files have 0.5 MB and not 250, so concurrent searches share some pages, and the 80 false reads of a full-size search are absent.

### Searches of headers

A search by trigger name, service, status or duration opened the table of every pack until its page was full. After 16 tables it now asks the index for the acceptance times that have its names and services, and skips
the other packs. Times, because a name is indexed in the page that added it, and the search needs the trace's last page. The status is not in the index, and a longest duration per file would still leave a third of the
packs to `order=slowest`. So a search keeps 64 bytes for each table whose filter column it has read. The first such search after a start is still linear. Neither was timed at the production pack count.

The index is 11% of one copy of the large traces, and 4% of the small traces of `scenarios/storm.yaml`. With three whole copies that is also its share of the disk. With the 4 + 2 code it is about 21% by calculation.

## Staying off the storm's path

The first version slowed down when the machine's processors were 75% busy. That was wrong both ways. Other programs held it at a fiftieth of a processor on a node with nothing to collect. And with the nodes confined to 11 of
32 processors it never slowed, and took 57% of the coordinators' time at 8,000 traces per second. It now looks only at the processors that the process may use, only while the node collects, and it also yields to a stored rate that
it could not follow anyway. A low thread priority was not tried: a descheduled thread that holds a Go processor stalls the garbage collector for everyone.

With three coordinators on four processors that other programs also used, the index then took 0.7 to 1% of a coordinator's profile: at 2,000 and 4,000 traces of 100 KB per second, and at 35,000 small ones.
The effect on goodput was below the noise of that machine. Three alternating pairs at 50,000 small traces per second gave 42,900 to 49,500 without the index, and 36,200 to 49,500 with it.

### Queries

A quarter of the processors was still taken from collection once there was no idle one. Queries now get 3% of a node that collects and is 90% busy. One coordinator on one processor was offered 30,000 small traces per second
for 17 s, which is more than it can store, so none of these rates is sustained. Rounds alternated, on a machine whose other load changed.

| Traces stored per second | Rounds |
|---|---|
| No index | 18,619; 16,911; 19,846; 17,155; 11,785; 16,818; 25,397 |
| The index | 15,789; 17,081; 17,615; 15,363; 17,358; 17,290; 23,159 |
| The index, and four `compare` at all times | 15,760; 16,406; 18,296 |
| The same without the 3% limit | 6,480; 7,686; 7,128 |

On one processor the quarter is all of it, so the last row overstates the gain for a larger node. The price is that those comparisons took up to 19 s in place of 5.
Two attempts to shorten that were dropped. A first sample of 4,096 candidates in place of 65,536 left it at 18 s. Charging a task its thread's processor time, and not its wall time, gave 9 to 12 s, but 9,504 to 21,227 traces per second
in four runs. The likely reason is that the reads of traces are outside the tasks, so only the inflated wall time pays for them.

The index was 1.4% of that coordinator's profile, and 0.8% of the coordinators' in a fleet at 60,000 triggers per second, when each replica still built its own. The means of the first two rows differ by 2.3%, but four of the seven pairs by 9 to 15%,
and one by 47% the other way. So these runs cannot confirm 5%. That needs a machine that runs nothing else.
