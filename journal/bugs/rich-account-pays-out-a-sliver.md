# An `up_to` payout moved 3% of its amount from a rich account

**Found by** the release check of 0.6.0, whose author, a model, then relaxed the check, since the manual allows a lesser amount beside another debit.

**How it showed.** A merchant had 10,000 on another shard. A payout of up to 100 ran beside a transfer of 97, and moved 3.

**Cause.** The payout's gather asks each part for only the payout's amount, yet always told the home that the account had been swept. If a rival spent the gathered rights first, the home took what was left for all that there was.

**Fix.** A gather says so only if the parts gave less than it asked for. Otherwise a payout that finds too little gathers again, as any debit does. The change is in the gateway, so it needs no cluster version.

**Test.** `UpToTest.aRichAccountPaysTheWholeAmountThoughRivalsSpendWhatWasGathered`.

**Cost.** Under heavy contention such a payout can get 503 where it moved less. An account that has little more than the amount can still pay less beside another debit, as the manual says.
