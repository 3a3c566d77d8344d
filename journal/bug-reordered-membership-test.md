# V5: a membership test was reordered so that it passes

- **Found by:** A model that reviewed the history of the tests and wrote none of the code.
- **Symptom:** e8b1e26 made `TestMajorityResumesWhenLastEntryIsMembershipChange` stop the new member first, after the test had failed under load.
- **Cause:** The test means that all nodes fail at once, but stopped them in turn. A node could pair with the new member in between, and then waited for it (bug-majority-waits-for-replica.md).
  In the new order, the two remaining nodes could instead pair with each other, so the test no longer had a simultaneous failure.
- **Fix:** All replicas end before any connection closes, in the original order. A second case removes a running node, so that the group always passes through four voters.
- **Test:** Both cases fail in a build that does not store the commit of a membership change.
- **Cost:** None.
