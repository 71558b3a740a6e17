# Fast clocks released money that payout terms withheld

**Found by** a review of the known issues, by a model.

**How it showed.** If most clocks jumped ahead by days while the nodes ran, ledger time followed after ten minutes, and
a payout took sales of that same day. `payouts.md` admitted it, while `promises.md` said that wrong clocks move no
money.

**Cause.** A sale's age was the difference of two ledger days.

**Fix.** From cluster version 9, `FalseTime` keeps each leap of over ten minutes that the stopwatch ran through. The
home lengthens the delay and the reserve by the days that such leaps have added, and a move of slots takes the leaps
along. See [the decision](../one-date-and-one-version.md).

**Test.** `PayoutTermsTest.aLeapOfTheClocksReleasesNoSaleAndDelaysNoLaterOne`, and the two after it.

**Cost.** While a leap is within the terms' reach, each debit under terms sweeps twice. Machines that were suspended
together look like such a leap, so their payouts come late by as long.
