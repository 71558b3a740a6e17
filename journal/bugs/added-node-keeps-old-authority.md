# A node that was added after a change of authority trusted only the old one

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** `cluster add --certificates DIR` ignored `DIR/ca.pem`, which the manual lists as the authorities to trust.

**Cause.** Every new node got the `ca.pem` that `init` had written.

**Fix.** It gets the one that comes with its certificate, if there is one.

**Test.** `InitCommandTest.aNodeThatIsAddedTrustsTheAuthoritiesThatComeWithItsCertificate`.

**Cost.** None.
