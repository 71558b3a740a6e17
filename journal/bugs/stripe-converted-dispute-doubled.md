# A second withdrawal on a converted dispute counted as the whole dispute again

**Found by** the tester of connectors, a model.

**How it showed.** 30.00 was disputed on an account that settles in pounds. A correction of 0.20 took another 30.00 from the
merchant. In any currency a further withdrawal was also a false contradiction, and one after a partial withdrawal was partly
missed.

**Cause.** Each converted withdrawal stood for the whole disputed amount. The reinstated amount that was reported could fall,
though the ledger keeps its largest. The ledger took a growing amount for a contradiction.

**Fix.** `DisputedFunds` lets only the largest converted withdrawal stand for the dispute, converts the rest at their rates, and
reports two sums that only grow. A win at a stated rate is whole only within rounding, where nine tenths used to do. From
cluster version 5, a charge's dispute may grow without a contradiction.

**Test.** `StripeDisputesTest.aDisputeEndsTheSameInAnyOrder` and `aDisputeThatSettlesInAnotherCurrencyFollowsTheFunds`.

**Cost.** A new rule for the exception only. The money is right at version 4 too.
