# One lapse of a connected account was listed again by each new leader

**Found by** a tester of the fixes, a model, by reading.

**How it showed.** While Stripe refused an account's list, each restart or change of leader listed another `healing_gap` for the same day. The three passes
also listed overlapping spans of days, so a first reading gave from one to five.

**Cause.** The lapse's start, which is part of the exception's text, was only in the leader's memory.

**Fix.** It is in the register of accounts. Only the thorough pass lists a refusal, and it lists each day by itself.

**Test.** `StripeHealingTest.eachLapseOfAnAccountAndEachDayOfOneIsListedOnceWhicheverNodeReads`.
With the fix taken out again, the server's tests of it fail.

**Cost.** A write at each end of a lapse.
