# X16: open connections survive the removal of their certificate authority

**Found by** a model that compared the manual with the promises. The manual stated it as a limit.

**Symptom.** A peer with a leaked key kept its connection until a restart.

**Cause.** Certificates were checked only in the handshake.

**Fix.** A node keeps the certificates of its peers, verifies them after each change of its credentials, and closes the connections that
fail.

**Test.** `TestRemovalOfAnAuthorityClosesItsConnections`.

**Cost.** The last step of a change of authority reconnects all nodes. Not measured.
