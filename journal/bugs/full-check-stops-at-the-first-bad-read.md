# One failed read ended a sole source's full check

**Found by** the developers, who had listed it as a limit.

**How it showed.** A sole source with no proof serves once its check meets damage, since the check could never end. A bad block of states thus hid a wrong balance, and one of marks hid a lost key. An error that passed did the same.

**Cause.** Any failure ended the whole check.

**Fix.** A failed step is tried again. If it fails twice, only its stage is given up, and the shard serves once the other stages have ended. A damaged state no longer interrupts the balances.

**Tests.** `RowProofTest`.

**What is left.** Damage to the journal or the accounts still leaves the balances unchecked, since an unread record may belong to any account. Refusing them all would let one bad block stop the last replica for good.

**Not built.** A restart still begins the check again. Its sums fill up to an eighth of the heap, and would have to be saved with each checkpoint, together with a proof that no row has changed since the check began.
