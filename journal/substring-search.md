# Substrings of values that are unique to each span

## Problem

The [span index](span-index.md) has only hashes of such values, so `span.url.query =~ ".*9f3a61c07be.*"` read every trace: over 50 s for 180,000 traces of 100 KB, where VictoriaTraces took 0.5 s.
The goal is half its time, with at most 25% more disk. The hashes already took 12% on each of three replicas, and the values have 4.8 KB of entropy per trace, which is another 21%.

## Options

Only the last was built. The others are calculations for 200 spans with a query string of 16 hexadecimal digits and an IPv6 address.

| Option | Per trace | Why not |
|---|---|---|
| Postings of all n-grams | Over 20 KB | Larger than the spans |
| Postings of minimizers (8 characters, one in three) | 3.4 to 8.6 KB | No substring below 12 characters, and as large as the values |
| Search the stored blocks without decoding them | 0 | It reads 4.1 GB, mostly from other nodes, and the field codec can split a substring. |
| A column of text with Zstandard | About 5 KB | Decompressing 830 MB takes about as much processor time as VictoriaTraces, and queries have a quarter of the processors. |
| Two bits of a hash for each character | 3.1 KB | A substring of 8 digits would select 7% of all traces. |
| Four bits for each character | 8.8 KB | A path repeats its route and the request's ID in every span. |
| **The same, for the distinct tokens of a trace** | **5.1 KB** | |

Four bits lose nothing of a hexadecimal digit, need no decoding, and `bytes.Index` searches them in both alignments. Other text is hashed to four bits, which is enough because each candidate is read anyway.
Splitting at `:` and `-` too would leave tokens of four digits, of which one is in 2.4% of all traces, so those characters are dropped in place of ending a token.

Three copies would exceed the disk limit, so only the [replica that builds](index-builder.md) has the columns. They follow a complete file, so a copy without them is a prefix. They are kept for 24 hours:
at 2,000 traces per second a day has 276 GB for one key, which no search finishes anyway.

Searching a whole file's column at once would have made `payment.id = X && url =~ Y` as slow as `Y` alone, and held a processor for 70 ms. So the postings are evaluated first, and the selection is evaluated again for each
chunk of 512 rows that the query reaches, with only that chunk's tokens.

## Results

179,190 traces on one node with 12 shards. Both programs had the same three processors of an AMD EPYC under a load of 45, and their files in memory. Retrace's queries may use one of the three. VictoriaTraces is `d1682f028`, because
later ones need Go 1.27. The ranges are the medians of three alternating rounds of five values, and both found the same count of traces for each.

| Query | Retrace, ms | VictoriaTraces, ms | Processor time of each, ms |
|---|---|---|---|
| One value of `url.query` | 3.9 to 4.3 | 23 to 27 | 5 and 54 |
| 11 digits of `url.query` | 155 to 169 | 716 to 807 | 180 and 1,820 |
| 8 digits of it | 145 to 169 | 662 to 724 | 170 and 1,690 |
| 11 digits of the ID in `url.path` | 44 to 57 | 1,017 to 1,062 | 60 and 2,590 |
| 14 characters of an IPv6 address | **262 to 285** | 169 to 198 | 300 and 390 |

The address is a miss. VictoriaTraces probably rules out most blocks by the whole groups between two colons. Here all 573 MB are read: 37% of the time is the copy from the page cache, 11% the checksum and 34% the search.

Building takes 669 µs per trace in place of 576. The index of the builder grows from 2.8 to 7.9 KB.

| Store | Index, of the stored traces |
|---|---|
| Three whole copies, in the first day | 19%, from the sizes of a cluster of three |
| The 4 + 2 code, a week of retention; in the first day | 23%; 34%, by calculation |
| One node, in the first day | 33%, measured |

## What remains

A pattern without a literal, such as `a|b` or `(?i)`, and the other comparisons still read every trace with the key. So does any pattern for the range of a builder that lost its disk.
