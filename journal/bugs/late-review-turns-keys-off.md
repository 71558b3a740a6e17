# A node that was paused in its review of the keys turned them off again

**Found by** a developer, a model, by reading, and shown in a test. No release had it.

**How it showed.** After a forced quorum, one node was paused in its review. Another ended the review, and an admin turned a key on. When the first went on, that key got 401 again.

**Cause.** The table was changed in one write, and the review was recorded in another register. A late node applied its change to whatever table it found.

**Fix.** The table says after which forced quorum it was reviewed, in the write that turns the keys off. 0.4.0 does not read that number, and drops it when it changes the table. So before the upgrade has ended,
a key that is turned on through such a node can still be turned off once more, which is the safe side.

**Test.** `KeysAfterLossTest.aNodeThatIsPausedInItsReviewDoesNotTurnOffAKeyThatHasBeenTurnedOnSince`.

**Cost.** One write more in a review that turns nothing off.
