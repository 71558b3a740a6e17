# Clocks that went back hid an outage of over a minute, though replicas ran throughout

**Fixed at cluster version 6.** **Found by** an independent tester, a model, on real processes.

**How it showed.** Three running nodes were cut off from each other for 70 s, and two of their clocks went back 70 s. All of 30 holds of 25 s were then captured. So were 19 of 30 if only one node had run throughout.

**Cause.** No replica carries the stopwatch over more than a minute, lest a monotonic clock that has jumped should expire keys and holds. The shard then measured the outage by the dates alone.

**Fix.** That caution suits only the [least age](../hold-ages.md). A replica now keeps the stopwatch that has lapsed, and tells its peers. The next leader logs its reading, and the greatest age grows by at least that much.
A majority that has restarted, and hears from no replica that ran, still cannot tell this from a full stop.

**Test.** `HoldTimingTest.clocksThatGoBackHideNoLongOutageThatAReplicaRanThrough`.

**Cost.** One byte in each log entry, and 16 more in the first after such an outage.
