# A dispute that changed thrice in one second kept a wrong amount across an upgrade

**Found by** the release check of 0.6.0, run by a model.

**How it showed.** Some of the events came before cluster version 6, and the last came after. The dispute cost 30.00
where Stripe had booked 20.00, and nothing was listed.

**Cause.** Before version 6 a report has no count of its movements, so the count was estimated from its sums. An earlier
report was put after the last one. A true later report could have had the same sums, so no estimate can be right in both
cases.

**Fix.** If two such reports share a second and differ in their money, the dispute is fetched. Any report from a later
second outranks both. Until one comes, the dispute is a `contradiction`.

**Test.** `StripeDisputesTest.aDisputeThatChangesThriceInOneSecondAcrossTheUpgradeCostsItsLastAmount`.

**Cost.** One look-up. The `movements` in such a dispute's later facts may be too high.
