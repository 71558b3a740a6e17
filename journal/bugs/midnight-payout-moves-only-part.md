# An `up_to` payout at midnight moved an amount that was never payable

**Found by** an independent tester (a model), on real processes.

**How it showed.** Merchants at T+1 had 0 payable before midnight and 800 after it. Between 22 and 223 of 300 payouts
moved 100. For up to a second after midnight, an idle shard also gave yesterday's `payable`.

**Cause.** The home took its parts' reports for an earlier day, since they "only withhold more", and judged its own
sales by the new day. A payout that takes less settled for the mixed sum. A read went by the time of the shard's last
entry.

**Fix.** From cluster version 9, reports count only on their own day, so the payout sweeps again. A query declares that
it depends on the day, and a leader then logs an entry first if the day has changed.

**Test.** `PayoutTermsTest.aPayoutThatIsUnderWayAtMidnightTakesAllOfOneDaysPayable` and
`LedgerTimeTest.theFirstReadOfAnIdleShardAfterMidnightIsOfTheNewDay`. The first passed at first, because it moved the
date by a whole day, which lapsed the key's reservation and began the payout again.

**Cost.** One more sweep for a debit that is under way at midnight. A leader reads its clock for each frame of queries.
