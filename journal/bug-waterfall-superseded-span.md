# U12: A span and its final version were two rows

- **Found by:** a model that tested release 2ede818.
- **Symptom:** After a span with end time 0 and then its final version, `retrace get` and the web UI showed both.
- **Cause:** Readers remove only spans with equal content.
- **Fix:** Both waterfalls omit a span with no end if one with the same ID, kind, start, host and service has an end.
- **Test:** `TestWaterfallOmitsSupersededSpan`, `TestWebUIOmitsSupersededSpan`.
- **Cost:** The API, the export and Grafana still have both records, and the warning `span_id_reused` stays, because revisions only add spans.
