# A label that came back from a refused key confirmed nothing

**Found by** an independent tester, a model. No release had it.

**How it showed.** A charge's label went from an unpaid key to a refused one, and back. The first key then paid, and its payment
stayed pending.

**Cause.** The charge's departure from the first key is taken back as part of a move. A move was noted only if notices waited under the
key that it left, and none wait under a refused key.

**Fix.** A move is also noted whenever the charge returns to an unpaid key.

**Test.** `StripeEarlyChargesTest.aLabelMayComeBackFromAKeyThatWasRefused`.

**Cost.** One look-up of the key that was left, in each move.
