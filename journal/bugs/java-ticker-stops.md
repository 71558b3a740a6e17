# The Java client stopped tending its streams after one tick threw

**Found by** an independent tester, a model, by reading. It was not seen on a real cluster.

**How it showed.** In a test, a client that once failed to start a thread never opened a stream. With streams open, their calls would never have timed out.

**Cause.** Each tick scheduled the next as its last step.

**Fix.** The next tick is scheduled whatever this one throws.

**Test.** `StreamsTest.streamsAreStillTendedAfterATickCouldNotStartAThread`.

**Cost.** None.
