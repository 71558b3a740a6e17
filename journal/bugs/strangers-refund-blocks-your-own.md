# A stranger's refund took the id of the platform's own

**Found by** an independent tester, a model.

**How it showed.** An unlisted connected account used the same key and refund id. The platform's request got
`refund_exists`, or counted for the stranger's 9000 in place of 500.

**Cause.** A label gave its request an amount, whether or not its charge was trusted.

**Fix.** From cluster version 7, a refund carries out no request until its account is trusted. The labels are matched
again at that moment.

**What did not work.** Dropping the label was rejected, since the refund would count twice if the account were trusted
later.

**Test.** Three stories in `payment-stories.csv`, which `NoticeOrderTest` plays in every order.

**Cost.** One pass over a payment's refunds when an account becomes trusted.
