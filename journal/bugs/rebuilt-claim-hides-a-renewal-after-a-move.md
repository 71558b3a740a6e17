# A rebuilt claim hid its key's renewal after a move, and the key paid twice

**Found by** seed 8306524 of `ForcedQuorumTest`, after an upgrade from 0.3.0.

**How it showed.** A forced shard rebuilt the claim of an old result without its slot. The result was then lost in another forced quorum, and the retry was paid under a new claim on the key's own shard.
A move brought the rebuilt claim there, and it took the new one's place. It had no result, so it was renewed and paid again.

**Cause.** A rebuilt claim takes the place of any that was made before the search, and each shard kept one time for all its searches. A later search for other keys moved that time past the renewal.
The earlier fix, in which a rebuilt claim follows a renewal, works only on a shard that already has it.

**Fix.** Each rebuilt claim has its own time, in a row that moves and expires with it (`KeyBook.dateOf`). We also considered going back to the hidden claim when the rebuilt one lapses. That pays once, but a look-up would still say 404.

**Test.** `RebuiltClaimsTest.aRebuiltClaimThatAMoveBringsDoesNotHideARenewalOnItsTarget`.
