# X8: a takeover to loopback served a remote connection without a token

- **Found by:** A model that tested the guards and wrote none of the code.
- **Symptom:** A connection that had got 401 got 202 after the takeover.
- **Cause:** The new process applied its own listener's guard to every passed connection.
- **Fix:** It closes a connection whose local IP address its listener excludes.
- **Test:** `TestTakeoverClosesConnectionsToAnAddressThatItGivesUp`.
- **Cost:** Clients of an address that is given up lose their connections.
