# H244, H245: a span with millions of elements exceeds the memory bounds

A model that tested the agent, the connectors and the clients and wrote none of the code found both.

## H244: a read

- **Symptom:** One read of a span with 4.8 million empty events took a coordinator to 1.8 GB with `--memory-limit 256MB`.
- **Cause:** A read reserved twice the stored size. An event of 2 bytes takes about 500 once it is decoded and converted.
- **Fix:** The JSON, Jaeger and Tempo reads count the elements of each chunk first, and reserve the largest estimate if it exceeds 16 MiB. The reported read now gets 429. The largest peak of the
  three endpoints was 178 MB with 240,000 events, and 151 MB with an array of 600,000 numbers, under the same limit.
- **Test:** `TestConversionOfManyElementsReservesItsMemory`.
- **Cost:** One more pass over a trace of 32 KiB or more. Speed was not measured. A span whose estimate does not fit is readable only through the batch endpoint: see X246.
  The estimate also refuses reads that fit before: a model that tested the fix got 429 for a span with 20,000 events at a limit of 128MB, and with 50,000 at 256MB.

## H245: redaction

- **Symptom:** Redaction of 2.4 million numbers in each span took an agent with a 1,000 MB buffer to 1,143 MB. Its bound is 1,132 MB.
- **Cause:** The copy grew in steps of a quarter, which left four times its size as garbage, and stayed live until the next span. The agent freed memory only for the original size.
- **Fix:** A large copy doubles, the redactor drops it at once, and the agent frees memory for the redacted size. The peak was 1,119 to 1,121 MB in four runs, and at most 1,131.7 MB with seven other kinds of value.
- **Failed attempt:** Freeing memory for the redacted size alone gave 1,149 MB.
- **Test:** `TestGrowthOfManyValuesLeavesLittleGarbage`, `TestRedactorKeepsNoCopyOfALargeSpan`.
- **Cost:** One comparison per rewritten field. The size of a redacted span has no limit of its own, so the bound is measured and not proved.
