# A relabelling that was cut off left a collected charge with no payment

**Found by** the tester of the fixes to payments, a model.

**How it showed.** A charge that waited under a key was relabelled, and that event got 503 once. The key's payment arrived
before the event came again. That payment failed, and the other stayed pending.

**Cause.** The charge was failed under its first key, which is final, before its move was saved. The second try found that
the key had a payment, and left the charge there.

**Fix.** The move is saved first, together with the key that was left. Whichever event of the charge comes next fails it
under that key, until that is known to be done.

**Test.** `StripeNamesTest.aChargeWhoseRelabellingIsCutOffConfirmsOnePayment` fails without the fix.
`aMoveThatWasSavedBeforeVersion8IsFinishedByTheNextEvent` covers a cut after the save.

**Cost.** After such a cut, the charge may confirm its first payment until Stripe sends the event again. The key is kept
among the file's exceptions, so that the format stays that of 0.4.0. A node of that release drops it, and the charge then
confirms both payments, as it does under 0.4.0.
