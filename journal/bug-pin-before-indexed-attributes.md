# A3: search missed traces that were pinned right after a restart

- **Found by:** A model that tested recorded histories and wrote none of the code.
- **Symptom:** The traces had the attribute, but were in no result.
- **Cause:** A pin extracted its terms once, before the routing had brought the indexed keys.
- **Fix:** Such a pin has a stored flag, and reads its blocks again once the keys are known.
- **Test:** `TestPinGetsAttributeTermsOnceTheKeysAreKnown`.
- **Cost:** One unused bit of the pin's flags. Speed was not measured.

Using the saved settings was rejected, because they lack the keys of `--indexed-attributes`.
