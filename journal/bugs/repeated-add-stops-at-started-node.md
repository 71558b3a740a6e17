# A repeated `cluster add` never reached its later nodes

**Found by** an independent tester, a model, by reading.

**How it showed.** `cluster add A B` is interrupted after A, which is then started. Given again, it was refused because A had the address, and B was
never added.

**Cause.** Adding a node can be repeated only until that node starts.

**Fix.** The command passes over a running node that is not its last, and says so. If the last is running, nothing was cut short, so that is still
refused.

**Test.** `OperatorsMapTest.anAddThatIsRepeatedGoesOnPastANodeThatHasStarted`.

**Cost.** None.
