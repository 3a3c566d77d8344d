# H18: four inputs exceeded the agent's memory bound

- **Found by:** Two models that tested the agent and the guards, and wrote none of the code.
- **Symptom:** Slow readers of the status, thousands of short headers, a spill of 4 GB and 4,000 external prefixes each exceeded it.
- **Cause:** Each status was buffered whole. Parsed headers were outside the budget. The spill bitmap grew by copying. The prefixes were compiled.
- **Fix:** The status is streamed, a request may have 100 headers, the bitmap grows in chunks, and the expression is passed on as text.
- **Test:** `TestStatusIsNotBufferedWithAllItsServices`, `TestRequestWithTooManyHeadersIsRefused`, `TestBitmapGrowsWithoutCopies`, `TestExternalAddressesArePassedOnUncompiled`.
- **Cost:** A request with over 100 headers gets 431. Speed was not measured.

The bitmap then still took 1/512 of the used spill file, so a `--spill-size` far above the default exceeded the bound of a small buffer. Only 2 MiB of it is now
expanded, and the other chunks are compressed (`TestBitmapOfALargeSpillFileIsSmall`: under 3 MiB for 16 GB, where it took 31 MB). Their size follows the number of free runs, and so of
stored strings. Above 1 GiB of spilled pins, an access to another chunk compresses and decompresses 8 KiB. Its time was not measured.
