# `reconcile` fails a right report of a bounce whose intent was given another amount

**Found by** the tester of the last fixes, a model.

**How it shows.** A debit of 100.00 bounces, and the shop raises its PaymentIntent to 105.00 for the next try. An event of the intent then comes before `charge.failed`. The right rows get "a row has another amount". No money is wrong.

**Cause.** The intent's present amount is taken for the charge's, and [a failure's row must now have that amount](reconcile-passes-cancelling-charge-rows.md).

**Fix.** A failure may have any amount that a fact gave for its charge. If only the failure gave one, another amount is [undecided](../three-verdicts.md).

**Test.** `JudgeTest.aBounceThatWasStoredWithItsIntentsLaterAmountDoesNotDiffer`.
