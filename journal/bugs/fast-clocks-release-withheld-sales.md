# Fast clocks release money that payout terms withhold

**This is open.**

**Found by** a review of the known issues, by a model.

**How it shows.** If most clocks jump ahead by days while the nodes run, ledger time follows after ten minutes, and
a payout takes sales of that same day.

**Cause.** A sale's age is the difference of two ledger days.

**What was tried.** The commit "Age no sale by a leap of the clocks, and let a payout see a real rival" has a fix. Each shard keeps the leaps of over ten
minutes that its stopwatch ran through, and the home lengthens the delay and the reserve by them. It passed its own tests. See [the options](../one-date-and-one-version.md#what-ages-a-sale).

**Why it was taken out.** The model ages sales by ledger days, so it accused the right result, and had to change. The changed model could not tell which shard
had taken which leap for a stop, and so accepted any amount between two ages. A second reader, a model, showed that it then passed a `delayed` that was off by one, and
the very bug that had been fixed. It also excused leaps of over 198 days, which still released sales, since a shard keeps only 200 days of them.

The same reader then broke the fix on real nodes in two more ways. A shard that had got its slots, but had made no record, missed the leap. And a leader that had restarted during the
ten minutes of doubt took the leap for a stop, since the doubt's start is only in its memory.

**What is left to do.** Close those two gaps. Have the simulations record each shard's leaps from its applied entries, and give those to the model, which then keeps its one exact check. Forget
sales by their real age. Then bring the fix back, and show that the model catches an amount that is off by one, and a stop that is taken for a leap.

**Test.** `PayoutTermsTest.aLeapOfTheClocksReleasesNoSale`, which is expected to fail.
