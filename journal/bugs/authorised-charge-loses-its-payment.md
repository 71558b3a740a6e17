# An authorised charge lost its payment when the key expired

**Found by** a model. It was a known issue of 0.8.0.

**How it showed.** A charge that was labelled by key was authorised before its payment was made, and captured after the key had expired. The capture was `unmatched`. A charge that
waited with an open hold could not be found either, so a new label took it away.

**Cause.** Only a notice that has waited under a key puts its charge in the index, and an authorisation sent none. A hold put nothing there.

**Fix.** From cluster version 9 an authorisation waits under the key as a notice that only indexes its sale. It waits for as long as a key lives, and is never listed. A hold indexes
the charges that it finds waiting. A notice of processing would have needed no new format, but it changes when a payment is overdue, and is listed after a day.

**Test.** `StripeEarlyChargesTest.anAuthorisationThatIsCapturedAfterTheKeyHasExpiredFindsItsPayment` and `StripeHoldsTest.aChargeStaysWithAnOpenHoldWhoseKeyHasExpired`.

**Cost.** One more write for each event of an authorisation whose key has not paid. While any notice waits on a shard, each payment there looks for its own.
