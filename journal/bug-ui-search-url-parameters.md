# U7: The search page misread or ignored parameters of its URL

- **Found by:** a model that tested the web UI in Chromium and wrote none of the code.
- **Symptom:** `range=1h` searched one minute. `from`, `to` and `confirmed_loss` were ignored.
- **Cause:** `parseInt` dropped the unit, and a list of allowed names dropped the rest. The form also lost repeated values.
- **Fix:** `range` is parsed with its unit or refused. All else goes to the API, which validates it. The form shows and resubmits it.
- **Test:** `TestWebUIAppliesEverySearchParameter`, `TestWebUIRejectsInvalidSearchParameters`.
- **Cost:** A link with an unknown parameter now shows an error.
