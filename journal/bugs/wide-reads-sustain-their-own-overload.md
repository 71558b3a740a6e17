# Merchants' reads sustained their own overload

**Found by** an independent tester (a model), on 132 one-core machines.

**How it showed.** All machines lost power at 25,000 payments a second. The backlog had not cleared three minutes later, and 518,000 requests were given up. No answer was wrong.

**Cause.** A merchant's read asks every shard, and nothing bounded how many were under way. One shard's refusal threw away the answers of all the others, and the caller's retry asked them all again.
A read that was 300 ms late was also sent to two more nodes. In the clients, payments' retries waited in one line with those of reads.

**Fix.** Such reads wait for places, oldest first, and share their turns (`SweepQueue`). One that has begun is not shed, and asks a shard that refuses it again (`Patience`), as statements, searches and trial balances now do.
Only one read at a time tries a shard that has fallen silent (`SilentShards`). Only one at a time goes to a further sweeper, unless that helps (`SweepSender`). In all three clients, the retries of look-ups take turns with the others.

**Test.** `CollapseTest`, `SweepQueueTest`, three tests in `SweepsTest`, `RoutingTest.aHundredReadsGoPastASilentSweeperButOnlyOneGoesPastThoseThatAreAllBehind`, and one test in each client.

**Cost.** Under overload such a read can get 429 after waiting for 2 s. [The collapse](../the-collapse.md) has the options and the measurements.
