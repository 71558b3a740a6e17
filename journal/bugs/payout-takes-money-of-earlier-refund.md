# A payout took money that Stripe had refunded before the payment was confirmed

**Found by** an independent tester (a model).

**How it showed.** An unlabelled charge was refunded or disputed, and a notification then named it while payouts ran. With `keep_fee`, a payout took the whole
share in 14 to 16 of 20 tries. It did so for 3 of 20 disputes.

**Cause.** The capture was committed first. A refund that needed rights from another shard, or more than 16 notices, followed in later commits.

**Fix.** From cluster version 9 [a charge's notices take one commit](../stripe-in-any-order.md), by id or by key. So does a page of notices that reaches its payment late.

**Test.** `StripeEveryOrderTest.aRefundThatTakesAKeptFee` and `moreRefundsThanAFileCarries`.

**Cost.** A new command. A capture now waits for the shards that its refunds need.
