# `reconcile` let errors cancel among charges whose rows had no ids

**Found by** the developers, models, who had listed it as a limit.

**How it showed.** Rows of 8.00 and 9.00 passed for two charges of 10.00 and 7.00. The new trial without ids also had a
right report that differed.

**Cause.** If any row named none of a payment's charges, only their sum was compared.

**Fix.** Such a row is tried with each charge, and some way must make every charge match. Beyond 4,096 ways the payment
is undecided. If the ledger's own notices name no charge, it knows only one total, and that is compared.

**What did not work.** The best way alone let two neighbouring runs give one row to different charges, so a dropped row
passed. So the sum must fit too, and a neighbour's row with no id bears nothing out.

**Test.** `JudgeTest.errorsInTheRowsOfTwoChargesDoNotCancelThoughTheyHaveNoIds`, and `VerdictsTest`, which now also runs
without ids.

**Cost.** A payment with several charges and such a row in a neighbouring report stays excused.
