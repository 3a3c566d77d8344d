# D100: with S3, a trigger of a large, copied trace never finished

- **Found by:** A model that tested the storage fixes and wrote none of the code.
- **Symptom:** A trace of 20 MB had 750 reports in one page, and each GET took 50 ms. After 108 s and 3,409 GETs, its next trigger was still `collecting`, without the new span.
- **Cause:** The fix of H32 read each report of a large page with its own request, which exceeded the 30 s of the leader's lookup on every attempt.
- **Fix:** Reports of up to 1 MiB share reads of 2 MiB. Each is still verified with its own checksum, and read by itself from any copy if that fails.
- **Test:** `TestSmallRangesOfALargePageShareTheirReads`, which fails without the fix.
- **Cost:** 2 MiB for each such lookup.
