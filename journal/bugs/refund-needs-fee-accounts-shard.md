# Once the fees are paid out, a refund needs the fee account's home

This is still open. It can only be traded for a worse wait.

**Found by** an independent tester, a model.

**How it showed.** With the fees paid out and the home of `fees:USD` down, reported refunds on another shard got 503.

**Cause.** A debit that lacks funds borrows only at its account's home.

**Fix.** None. Suppose that the home holds 100 of fees, and is cut off from a shard that holds none. If that shard
acknowledges a refund that takes 20 of fees, a payout of 100 at the home must be refused, and the home cannot know that.
So either this refund needs the home, or every debit of fees needs every shard. The second would also hold up each
refund that a caller starts.

**Test.** `NeededShardsTest.aRefundNeedsNoHomeOfTheFeeAccountOnceTheFeesArePaidOut`, which is expected to fail.
