# On a slow shard, an admitted payout got 429 after its key was reserved

**Found by** an independent tester, a model.

**How it showed.** With syncs of 400 ms, payouts gathered for 4 to 7 s and then got 429. A caller that retried after a second failed at the same step each time, and up to 14 of 40 were still refused after 50 s.

**Cause.** A gather ends by reading the account again. Those were plain reads, which a gateway sheds for a slow shard and a leader drops after 1.5 s.

**Fix.** They are sent as the parts of a sweep are: they are not shed, the leader keeps them for 2.7 s, and a refused one is asked again.

**Tests.** `AdmittedWritesTest.aDebitThatGathersIsDecidedThoughPlainReadsFail` and `ShardHostTest.soIsTheReadingOfADebitThatGathers`.

**Cost.** A leader cannot tell them from the same queries of a statement or of `GET …/payable`, so it keeps those for longer too.
