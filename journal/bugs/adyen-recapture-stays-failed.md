# A payment that Adyen captured again stayed failed

**Found by** an independent tester, a model.

**How it showed.** The cookbook's translator passed on a capture, its failure and Adyen's own second capture. The
payment was failed for good, and nothing was listed.

**Cause.** Both captures had one charge's id, and a charge's failure is final. The ledger ignored the times, so it could
not tell a late success from a new one.

**Fix.** The translator gives a repeated capture or refund an id of its own, and sends later refunds and disputes to the
charge that the payment follows. For any sender, from cluster version 7, a success that is dated after its charge's
failure is a `contradiction` until another charge collects the payment.

**Test.** `CookbookTest`, and
`PendingMoneyTest.aSuccessThatIsDatedAfterItsChargesFailureIsListedUntilAnotherChargeCollects`.

**Cost.** Two times for each charge whose notifications give them, and a look-up in the translator for each refund and
dispute.

**What did not work.** Letting the later success revive the charge was considered. A sender whose timestamps are those
of its retries would then revive bounced debits.
