# Payments made just after `finalize` followed the old version

**Found by** an independent tester (a model), on real processes.

**How it showed.** 48 payments were sent as soon as `finalize 8` had answered. Of the 4,800 sold, 900 to 1,600 was never
withheld by later terms, and 32 payments had no actor. The administrative log had no `cluster.finalize`.

**Cause.** The route answered once shard 0 had stored the map. The other nodes learned of it by gossip, and until then
logged entries of the old version. The act was dropped, since the old version has no log.

**Fix.** `VersionBarrier` holds the answer until every node has saved the map and every shard has applied an entry of
the new version. After five seconds it gives 503, and names who is behind. A register keeps the wait open for a repeated
request. The write that clears it logs the act, if the old version could not. See [the
decision](../one-date-and-one-version.md).

**Test.** `FinalizingTest`.

**Cost.** `finalize` takes a few surveys longer. A node that dies during it must return, or be rebuilt elsewhere, before
it answers 200.
