# A converted dispute that was won under 0.6.0 lost money after the upgrade

**Found by** an independent tester, a model, in [the fix for partial wins](stripe-partial-win-counts-as-whole.md). No
release had it.

**How it showed.** Release 0.6.0 gave all of a dispute back. Its next event, after the upgrade, took a little again and
listed that. The manual's remedy then did nothing.

**Cause.** The same movements were read by the new rule, and a later `dispute.won` cannot replace a win that had
movements.

**Fix.** Movements that were once read as a whole win stay one.

**Test.** `StripeDisputesTest.movementsThatWereOnceReadAsAWholeWinStayOne`.

**Cost.** A partial win that 0.6.0 took for whole is neither corrected nor listed.
