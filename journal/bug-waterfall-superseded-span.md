# U12: A span and its final version were two rows

- **Found by:** a model that tested release 2ede818.
- **Symptom:** After a span with end time 0 and then its final version, `retrace get` and the web UI showed both.
- **Cause:** Readers remove only spans with equal content.
- **Fix:** The assembly of a trace omits a span with no end if one with the same ID, kind, start, host and service has an end. That covers the API, both
  waterfalls, Grafana and the export, which now counts the spans that it skips in the current assembly.
- **Test:** `TestSpanWithNoEndIsOmittedForItsFinalVersion`, `TestFinalVersionOfASpanIsExported`, `TestWebUIOmitsSupersededSpan`.
- **Cost:** One more pass over such a trace; not measured. A destination that has received the unfinished span keeps it, because OTLP cannot retract a
  span. The span count of a search result includes both.
