# D22: One outlier disabled a percentile rule

- **Found by:** a model that tested the agent and wrote none of the code.
- **Symptom:** After one span of 30 s among spans of 1 to 2 ms, `latency_percentile: 99` matched none of 20 spans of 10 ms.
- **Cause:** The sketch kept the 256 bins below its largest sample, a range of about 1,000, and merged all lower samples into the lowest of them.
- **Fix:** A fixed histogram of 768 bins covers 16 ns to about three days. The growing store of the library was not used, because it would grow after
  the check for free memory.
- **Test:** `TestPercentileIsAccurateDespiteOutliers` compares the threshold with sorted samples.
- **Cost:** 3 KB for each tracked operation, instead of up to about 2 KB. Speed not measured.
- **Failed attempts:** None.
