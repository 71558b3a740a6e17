# A payment that came back after its retry had been refused was not listed

**Found by** the tester of the fix for rival survivors, a model, by reading. It is shown in a scripted story.

**How it showed.** A forced quorum lost a payout, and its retry was refused on the payer's new shard. A second one brought the payout back. The key went on answering with the refusal, and no exception was listed.

**Cause.** The walk over the shard's results listed a key only if its other outcome was a transaction.

**Fix.** It lists a refusal as a `contradiction` too. Both were answered as final, so [neither is taken back](second-survivor-pays-twice.md).

**Test.** `RivalSurvivorTest.soIsWhatWasRefusedOnAnotherShard`.

**Cost.** None.
