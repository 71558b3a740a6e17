# A payment that is made while its charge's label moves stayed failed

**Found by** an independent tester, a model.

**How it showed.** A charge's label went from an unpaid key to another, and later back. The first key paid while the first edit's event
was in hand. That payment ended as failed, though the charge names it. The tester's script aims at that moment, and hit it in 83 of 300 tries.

**Cause.** The adapter learns that the key has no payment, saves the move, and then fails the charge under that key. A payment that has come
in between has taken the charge's waiting success, so the failure is an ordinary one, and final.

**What was tried.** A build looked at the key once more just before it saved the move, and began again if it had paid. The script then hit it in
84 of 300 tries, so most of the window lies after that look. It was not kept.

**Fix.** From cluster version 8, [the key's shard decides](../moving-a-charge.md). A payment that has the charge refuses its departure, and the charge stays.

**Test.** `StripeEarlyChargesTest.aPaymentThatIsMadeWhileItsChargeLeavesGetsThatBack` and `StripeMovesTest`.
