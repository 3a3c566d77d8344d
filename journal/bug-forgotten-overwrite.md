# W4, W20, D5, W5: the leader forgets a known loss

A model that tested the real programs and wrote none of the code found it.

- **Symptom:** A later revision was `complete` after a host had reported an overwrite, or after an earlier revision had listed a loss.
- **Cause:** Overwrites lived in the leader's memory, an ack with one reopened nothing, and a trace with no gap was stored without its history.
- **Fix:** Every first write follows a load. `inheritMissing` turns listed hosts into awaited hosts or permanent gaps. An overwrite in a report is stored at once. For one in the ack of a replay, the leader searches the late window for the key and reopens the trace.
- **Test:** known_loss_test.go in `traversal`.
- **Cost:** One index lookup for every trace, and a scan of the headers of the late window after such an ack. Not measured.
