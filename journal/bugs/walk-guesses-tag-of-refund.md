# The walk over a forced shard's results guesses the tags of refunds, voids and reversals

**Found by** the tester of the fix for rival survivors, a model. It is open, and that fix caused it.

**How it showed.** After a second forced quorum, on a leader with refunds among its last entries, all 35 were made twice, and `verify` exited 0. After one ordinary forced quorum at version 4, a shard with a tagged refund, void or reversal
answered 503 until `finalize`.

**Cause.** Those transactions bear no key prefix in any release, and `ImpliedClaims` takes that to mean that they are from before 0.4.0. The search for lost claims then gives them guessed claims, which make `hasOwnTag` skip a plain key. A tag that is
none of the entries' accounts is taken for no tag. Why `verify` is silent has not been traced.

**Fix.** None has been tried. The fix that caused it stays, since without it four kinds of story pay keys twice.

**Test.** `GuessedTagTest.alsoIfItIsNotKnownToHaveBeenCommitted`, which is expected to fail. The wait has shown only on real nodes: three scripted stories with a tagged reversal all mended.
