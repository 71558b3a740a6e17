# A payment that is made while its charge's label moves stayed failed

**Found by** an independent tester, a model.

**How it showed.** A charge's label went from an unpaid key to another, and later back. The first key paid while the first edit's event
was in hand. That payment ended as failed, though the charge names it. The tester's script aims at that moment, and hit it in 83 of 300 tries.

**Cause.** The adapter learnt that the key had no payment, saved the move, and then failed the charge under that key. A payment that had come
in between had taken the charge's waiting success, so the failure was an ordinary one, and final.

**What was tried.** A build looked at the key once more just before it saved the move, and began again if it had paid. The script then hit it in
84 of 300 tries, so most of the window lies after that look. It was not kept.

**Fix.** From cluster version 8 the key's shard decides. The adapter saves the move, tells the new name nothing, and sends a
conditional departure. The shard parks it, or answers that the key has a payment, and the file then goes back to that. The decision is saved
with a compare-and-set before any notice follows it, so two nodes cannot act on different answers. A repeat after that still fails a first
payment that has the charge, as when a forced quorum has lost the departure.

**Why the move is saved first.** A departure that came before the save could outlive a move that never happens, if the node died and the label
was changed back. The key's payment would then take nothing of a charge that still names it.

**Tests.** `StripeEarlyChargesTest.aPaymentThatIsMadeWhileItsChargeLeavesGetsThatBack`, and `StripeDeparturesTest` for a node that dies at each step.
The tester's script was not run again.

**Cost.** A field of `Charge.Move`, and two more writes for each such relabelling.

**What is left.** If the janitor copies a key's notices again after its payment was made, they are applied one by one, and the departure
then fails that payment. This comes from reading, and is as before.
