# Once the fees are paid out, a refund needs the fee account's home

This is still open. It can only be traded for a worse wait.

**Found by** an independent tester, a model.

**How it showed.** With the fees paid out and the home of `fees:USD` down, reported refunds on another shard got 503.

**Cause.** A debit that lacks funds borrows only at its account's home.

**Fix.** None. Suppose that the home holds 100 of fees, and is cut off from a shard that holds none. If that shard
acknowledges a refund that takes 20 of fees, a payout of 100 at the home must be refused, and the home cannot know that.
So either this refund needs the home, or every debit of fees needs every shard. The table of promises forbids both, so no
system can keep all of it.

**What was tried.** Both variants were built, and neither was kept.

| Attempt | Result |
|---|---|
| Each shard opens a part of `owed:fees:USD` with its part of the fees, and a reported refund borrows there | The refund needs no home. But the cut-off home then paid out 10 of fees while the account had nothing, which is wrong money |
| The same, and each payout of fees first reads the debt on every such shard | The tester's script passed on six real nodes, and so did that of [the overdraft](refund-overdraws-fee-account.md). But a payout that its home could fund got 503 while any other shard was down, which breaks the next row of the same table |

The second moves the wait from refunds, after all fees are paid out, to every payout of fees. It was also unfinished. `owed` in a
read, the repayments, the audit's check of debts and the mending after a forced quorum all take a debt to be at its home.

**Test.** `NeededShardsTest.aRefundNeedsNoHomeOfTheFeeAccountOnceTheFeesArePaidOut`, which is expected to fail.
The test after it failed under each attempt.
