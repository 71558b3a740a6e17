# A batch of refunds of paid-out carts took minutes

**Found by** an independent tester, a model.

**How it showed.** 1,000 carts each named 64 sellers, on 12 shards and three cores. The sellers were paid out, and one
batch reported a refund of each cart. After 70 s, over 740 were still refused as retryable, and other payments waited up
to 4.5 s.

**Cause.** Each debt first gathered from every shard of its seller, to see that nothing was left there. Such a gather took back what had just been lent for
other carts. A cart needs all 64 of its loans at once, so it began again, and its gathers robbed the rest.

**Fix.** A debit that cannot be refused needs no proof that the account is empty. It now borrows without a gather if the home is in debt already.
Only the gateway changed.

| Simulated: 500 carts on 12 shards, one seed | Before | After |
|---|---|---|
| 64 sellers in all, 1 or 3 gateways | 1.3 and 1.4 s | 1.3 and 1.4 s |
| 2,000 sellers | 241 left after 60 s, and 11.8 s | 3.2 and 7.6 s |
| 16,000 sellers | 6.8 and 8.6 s | 5.1 and 6.8 s |

The tester's case was not run again on real nodes.

**What did not work.**

- A gateway was made to fetch for only 1,024 accounts at a time. With no limit on the wait, the batch had no answer in 60 s. With a refusal after 3 s, 562 were left after 63 s.
- We first blamed the number of calls. But letting a debtor borrow after its first gather left 236 of the 500 after 60 s, since that one gather does the harm.
- A home in debt that lends at the first question was about as fast as the fix. It would lend again for each retry, though the last loan was still on its way, so it was dropped.

**Tests.** `ContentionTest.refundsOfPaidOutCartsDoNotTakeEachOthersLoans` and `NeededShardsTest.aDebtorsRefundNeedsOnlyItsHomeAndTheLoanIsRepaid`.

**Cost.** A debtor's new funds on other shards are used by the repayment, and not by its next refund. So its debt can be larger for some seconds.

**Still open.** A merchant's first debt needs all of its shards (`NeededShardsTest.aPaidOutMerchantsRefundNeedsOnlyItsHome`). Borrowing after two failed gathers was built, and passed that test.
But it failed `SplitAccountsTest.aRefundBorrowsNothingBecauseAShardIsDown`, since a home cannot tell an empty sub-account that is down from a full one. A solvent merchant would show a debt
for the whole outage, so it was taken out. Both tests could pass only if a payout closed the sub-accounts that it empties, and then the merchant's next payments would need its home.
