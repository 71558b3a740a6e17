# A full node cut off arriving requests and kept idle connections

**Found by** an independent tester, a model.

**How it showed.** With 512 idle connections at the limit, 91 of 150 notifications on new connections got no answer.

**Cause.** The oldest connection that had yet to show a key or a signature was closed first, once those were an eighth of the others. Every caller
begins so.

**Fix.** Quiet connections go first, until they are half of all, so a flood of callers without keys still cannot close them all. A request whose head
has arrived is sent 429 before its connection is closed.

**Test.** `GreedyCallersTest.idleConnectionsGiveWayToArrivingRequestsUntilHalfAreLeft`.

**Cost.** Callers without keys can displace idle connections up to half of the limit, and not a ninth.
