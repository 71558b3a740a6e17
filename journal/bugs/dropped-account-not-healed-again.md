# A connected account that healing had dropped was not taken back

**Found by** the tester of clients and connectors, a model.

**How it showed.** Stripe refused an account's list once. Its next event came to a node that does not heal, and a dropped refund was then never read.

**Cause.** Each node believes for an hour that an account is enrolled, and only the node that dropped it knew better.

**Fix.** A refused account stays, and is dropped only after two hours of refusals. A node that enrols it starts those hours again, so no node can believe in an account that has been dropped.
Dropping it is a matter of its own, since a tester showed that the day's refusal may have been closed after an earlier lapse.

**Test.** `StripeHealingTest.anAccountThatWasRefusedIsHealedAfterAnEventOnANodeThatKnewIt` and `aRefusedAccountIsNotDroppedWhileANodeBelievesThatItIsEnrolled`. `anUnlistedAccountThatHasLeftRaisesAGapWhenItIsRefusedAndWhenItIsLeftAlone` expects the second try and the second matter.

**Cost.** An account that has left is asked for two hours longer, and is listed twice.
