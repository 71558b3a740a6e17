# A relabelled charge confirmed two payments after a forced quorum

**Found by** an independent tester (a model).

**How it showed.** A forced quorum kept a charge's notices under its old key, and lost their departure. A payment under that key took the charge, until healing repeated the edit and failed it.
Writing the test showed a second way. If the charge's file lost the move instead, the next event sent the charge to the old key's payment by its id, which passes a departure by.

**Cause.** A move leaves three marks, on up to three shards: the departure, the file, and the notices under the new name. Nothing compared them after a loss.

**Fix.** From cluster version 9, whichever mark is left restores the others.

- Before a forced shard reserves keys again, it checks each charge that waits on it. If the file says that the charge has left, the departure is made again.
- If the file may have gone back too, a later generation that waits on any shard shows the move, and so does a sale that has the charge. The file is then corrected as well.
- A key under which only notifications wait gets a departure if the charge has [another holder](../one-holder-of-a-charge.md), or a search finds its payment. That costs two reads of the index for each, and the search if the index's shard was forced. There, a claim against a key searches too.
- Such a file asks a key's sale whether the charge has departed from it, before it takes that sale for its own.

**Test.** `StripeLostMovesTest.aPaymentThatComesBeforeTheRepeatIsUntouchedToo` and the two after it, and `aFileThatHasLostAMoveDoesNotOverruleItsDeparture`. They build the state that a loss leaves, and then force
and mend the shards. The first used to force nothing, which no fix could have noticed without a read of the file in every payment. No real cluster was forced.

**Cost.** If charges wait on the forced shard, its mending reads every shard's waiting charges, and the file of each of its own. Where that file's shard has been forced, it also searches every shard. On
such a shard, a charge that is labelled by key takes one more commit for good. A hold now indexes every charge that it hears of. None of this was timed.

**Turned down.** Dropping all of the shard's waiting notices would need no comparison. But it would rest on healing, and leave each of those payments pending until Stripe had been read again.

**What is left.** Healing's repeat is still the only remedy in two cases.

- The old key was already reserved at the loss, and its payment runs on the forced shard before the check.
- A look-up fails 60 times although every shard answers, as when it needs an archive that is down. The shard then serves rather than waits.
