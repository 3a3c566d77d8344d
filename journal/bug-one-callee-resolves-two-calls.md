# W13, W31, W40: another span passes for an absent callee

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A trace with an absent callee was `complete`.
- **Cause:** The child of a matched call also counted for its span's other calls. Any local client span counted as a callee. Every span named `dns.*` expected none.
- **Fix:** A matched call uses up its child. A local call to another host or port, or to an external destination resolves no call with an address. Only `dns.lookup` is exempt.
- **Test:** `TestOneCalleeResolvesOnlyOneCallOfASpan`, `TestGapsOfUncountedSpans`.
- **Cost:** Not measured.
- **Remains:** A nested call with the same address, or below a parent with none, still passes for a lower layer of its parent. Crediting every unlinked child was tried, and gave partial `complete` traces with seeds 363, 789 and 992.
