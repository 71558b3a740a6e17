# A batch of refunds of paid-out carts takes minutes

This is still open.

**Found by** an independent tester, a model.

**How it showed.** 1,000 carts each named 64 sellers, on 12 shards and three cores. The sellers were paid out, and one
batch reported a refund of each cart. After 70 s, over 740 were still refused as retryable, and other payments waited up
to 4.5 s.

**Cause.** Each of the 64,000 debts first gathers from every shard of its seller, to see that nothing is left there. One
refused call fails its whole notice.

**Fix.** None.

**What did not work.** A gateway was made to fetch for only 1,024 accounts at a time. With no limit on the wait, the
batch had no answer in 60 s. With a refusal after 3 s, 562 were left after 63 s, and other payments waited 1.4 s. That
is one run, and no cure, and it lets one slow shard hold up other carts, so it was taken out. The calls themselves must
become fewer.

**Test.** `NeededShardsTest.aPaidOutMerchantsRefundNeedsOnlyItsHome` shows that gather, and is expected to fail.
