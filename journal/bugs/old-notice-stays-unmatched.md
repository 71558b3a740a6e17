# A notice that 0.6.0 had listed stayed `unmatched` after it was applied

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** A refund's notice named a charge, and waited too long under 0.6.0. After the upgrade it was sent again and applied.
Its exception stayed open.

**Cause.** An exception is withdrawn once the payment has its fact with sums that are at least as large, and 0.6.0 listed no sums.

**Fix.** Such a refund or win is taken to have stated the payment's whole amount as captured, since no larger total moves money. So
it is withdrawn once the payment has that fact, and is wholly captured.

**Test.** `OldRefundsTest.aNoticeThatWasListedBeforeTheUpgradeIsWithdrawnOnceItIsApplied`.

**Cost.** None.

**What is left.** After a partial capture, the lost notice may have stated more. So may that of an open or lost dispute, of what was
reinstated. The next two tests have the pair: the same exception and the same later notice, where only one may be withdrawn. A key that
placed a hold is left out too.
