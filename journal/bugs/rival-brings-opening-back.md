# An opening balance is paid twice after a rival survivor brings the first back

**Found by** the tester of lost openings, a model.

**How it shows.** Accounts were opened, and a growth moved six of them. Their first shard was forced on a copy that lacked the openings, and then on one that had them. All balances were right. Opening the accounts again,
as the runbook says, paid the six a second time. `verify` exits 0, and nothing is listed.

**Cause.** The first mending [lets the account be opened again](moved-account-loses-opening.md), and the second does not take that back.

**Why it stayed in 0.5.0.** A fix needs a command that gives a home its definition back from an opening that has returned. There was no time to try that.

**Fix.** Since 0.6.0, [such an order is declined](../checking-an-order.md). That left the accounts which 0.5.0 had put in this state, so
[a bare home now looks for its opening](../reviewing-old-losses.md) before it pays.

**Test.** `RivalSurvivorTest.aMovedAccountWhoseOpeningComesBackIsNotPaidAgain`, and `OldLossReviewTest.anOpeningBalanceThatARivalBroughtBackIsNotPaidAgain`.
