# A230: a restore that continued after a minute exported its earlier parts again

- **Found by:** CI on an overloaded machine, where `TestInterruptedRestoreIsIncompleteUntilItIsRepeated` took over a minute.
- **Symptom:** The destination got 7 spans of a trace that had 4. Delivery is at least once, so no promise was broken.
- **Cause:** A part that follows the trace's first pack by more than the expiry margin has copies of the earlier parts. Copies count as exported only if their originals had no storage loss, and the part mark counted as one.
- **Fix:** The last part mark of the originals is no loss. The export still compares the new status with the marked one that it sent.
- **Test:** `TestPartThatIsRestoredAfterADelayRepeatsNoExportedSpan`.
- **Cost:** One search of a manifest for each exported trace with copies. Not measured.
