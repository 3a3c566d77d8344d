# Redaction: cost and card numbers

**Problem.** Every pattern ran on every value, and every span was copied field by field. On a host with 50 MB/s, all triggered,
one e-mail pattern saturated the agent.

## Options

| Option | Result |
|---|---|
| A required literal for each pattern | Not built. It suits `@`, but account numbers and card numbers have none, and the cost grows with the patterns. |
| One lazily built DFA that accepts a superset, then `regexp` on the regions that it accepts | Chosen. A property test compares it with `regexp`. |
| An exact DFA without `regexp` | Not built: an error in match priorities or assertions would be a leak. |
| Redaction outside the pin transaction | Not built. Search terms, stream offsets and the spill file all need the redacted bytes, so each pin would need a second stored stage. |

So redaction still holds the buffer's lock. A pattern whose DFA exceeds its memory limit, such as `a.{20}b`, falls back to the cost of `regexp`.

`BenchmarkRedact`, µs per span, median and range of three alternating runs on a dedicated machine:

| Configuration | `a31326f` | Now |
|---|---|---|
| Two keys (no DFA, so this is the gain of not copying) | 2.6 (2.3 to 3.5) | 1.2 (1.1 to 1.3) |
| Cards | 3.2 (2.2 to 3.6) | 0.90 (0.85 to 0.93) |
| Cards and the e-mail pattern | 13.4 (11.4 to 15.7) | 0.96 (0.83 to 0.98) |
| Cards and five patterns | 34 (26 to 40) | 0.91 (0.69 to 0.97) |
| Cards and the e-mail pattern, which matches | 12.8 (12.1 to 13.8) | 3.0 (3.0 to 3.2) |

In the same runs, `hot-host.yaml` with ten rules, cards and that pattern went from 74 to 82% refused, pin p99 7.6 to 8.0 s and
0.99 core to none, 25 ms and 0.54 core. Without them it rose from 0.28 to 0.39 core; encoding a pin's fields is a quarter of the profile.

## Card numbers

The old rule accepted any 13 to 19 digits that passed the Luhn check and did not start with 0, 1 or 7. Issuer ranges remove the
timestamps and most 18-digit IDs, and token boundaries remove fractions and hashes. [The manual](../docs/redaction.md#card-numbers) has both rates.

- Rejecting every number beside a letter would miss `card4111...` and track data. Only a hexadecimal token with four more digits is an ID.
- The first version took any number with one dot for a decimal, and missed 0.43% of the samples: all 19-digit cards grouped 6 and 13.
  A double has at most 17 digits, so longer ones are now redacted.
- Braintree's `credit-card-type` lists 18 digits for Visa, and any length for all of 6. Accepting those would alter about 2.5% of
  18-digit IDs instead of 0.4%, so they are left out.

The false negative rate covers generated formats of the listed issuers only.

## Lists in YAML

Commas and line breaks are read as separators. Splitting keys at spaces too was rejected: `card number` would then remove every
attribute named `number`. Such entries are refused.

## Cost on a hot host

```sh
retrace-sim run scenarios/hot-host.yaml --set duration_s=15 --set drain_s=6 --node-cpus 0-7 \
  --agent-flag=--rules=$PWD/internal/agent/rules/testdata/ten-rules.yaml \
  --agent-flag=--redact-card-numbers --agent-flag=--redact-pattern='[\w.+-]+@[\w-]+\.[\w.]+'
```

| One host, 50 MB/s, all triggered | Refused | Pin p99, ms | Agent cores |
|---|---|---|---|
| Without the three agent flags | 0 | 25 (24 to 26) | 0.39 (0.37 to 0.39) |
| With them | 0 | 25 (24 to 26) | 0.54 (0.52 to 0.55) |

Median and range of three runs on a dedicated 32-core AMD EPYC virtual machine. The simulator fails the second run with 107
`altered_span` violations in 1.8 million spans, because a few of its random 16-digit hexadecimal IDs are valid card numbers.

## Error rates of card detection

`go test ./internal/agent/redaction -run Rate -v -card-samples 1000000` measures both error rates on generated values.

| Input, 1,000,000 each | Error rate |
|---|---|
| Card numbers in 21 formats, with 11 separators, in 24 contexts | 0 missed |
| Doubles; compact, formatted and Unix timestamps; UUIDs; hexadecimal IDs of 24 to 64 digits | 0 altered |
| Hexadecimal IDs of 16 digits, with no such label | 0.007% altered |
| Random decimal IDs of 13, 14 and 15 digits | 1.1%, 0.7%, 0.4% altered |
| The same with 16, 17, 18, 19 and 20 digits | 4.7%, 0.3%, 0.4%, 3.4%, 0 altered |
