# A191: a dead coordinator raises no alert

- **Found by:** A model that ran the alert rules in Prometheus and wrote none of the code.
- **Symptom:** With one coordinator of three killed, no alert was pending or firing, although a second failure stops every shard.
- **Cause:** Every rule read a metric of a running node. Only erasure-coded clusters had an indirect alert.
- **Fix:** `RetraceCoordinatorDown` fires for a scrape target that has failed for 5 minutes and was a coordinator in the last 7 days.
- **Test:** The last case of `deploy/prometheus/alerts_test.yaml`.
- **Cost:** A coordinator that was removed must also leave the scrape configuration.
- **Limit:** A target that service discovery drops has no `up` series, and raises nothing.
