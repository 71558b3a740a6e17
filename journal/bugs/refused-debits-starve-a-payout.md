# Debits that were refused for another leg starved an `up_to` payout

**Found by** a review of the known issues, by a model.

**How it showed.** Each such debit was granted some of the merchant's rights and spent none. The payout swept again
after every grant, and got 503 after 30 tries. Release 0.7.0 had answered within half a second.

**Cause.** A grant may go to a late attempt at a debit that was answered long ago, so the payout settled for less only
once a rival had spent something.

**Fix.** From cluster version 9, a need carries the time at which its shard found the debit undecided. While a payout
repeats its sweep, the home notes the latest such time that it has granted to, in `RivalDebits`. If that is after the
payout's first sweep, another debit really runs at the same time, and the payout may take less.

**Test.** `AbandonedAttemptsTest.debitsThatAreRefusedForAnotherLegDoNotStarveThePayout`.

**Cost.** Nine bytes in each need. A payout that sweeps only once writes nothing more.
