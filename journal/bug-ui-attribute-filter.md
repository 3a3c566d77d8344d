# U3: The filter `key=value` matched substrings

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** `payment.id=42` matched 420 and 4200, and a quoted value matched nothing.
- **Cause:** Attributes were part of one text that was searched for a substring.
- **Fix:** If a span of the trace has the key, the whole value is compared, with the API's rules for space, quotes and case. Otherwise the filter is text.
- **Test:** `TestWebUIAttributeFilterMatchesWholeValue`.
- **Cost:** `key=value` needs the whole key.
