# A charge moves from a hold's key to its capture's key, if it has both before the hold is placed

**Found by** an independent tester (a model).

**How it showed.** An unlabelled charge was notified under a hold's key, and then labelled with the capture's key, before either
was used. A false `contradiction` was listed. On a connected account that is not listed, the payment also stayed `pending`.

**Cause.** Two unused keys look like two sales, so the charge departs from the first. The departure drops the notification that
waits there, which was all that vouched for the account.

**Fix.** Nobody can judge two unused keys, so the sale does, from cluster version 9. The charge still departs, but a move from a notified key lists nothing. A payment
that passes over a notification lists it. A hold sets it aside, and its capture takes it if the charge waits under the capture's key too. A label that gives an unused key
while a notified hold is open is not judged either.

**Test.** `StripeLeadsTest.theTwoKeysOfASaleMayComeInAnyOrder` tells all twelve orders on two kinds of account. Three failed before, and two of those were in no
report. `aNotifiedKeyThatMakesAnotherSaleGetsNothingAndIsListed` has the keys of two sales.

**Cost.** A true contradiction is listed later, when the notified key pays. If a label replaces a notified open hold with a key that then makes another payment, only the
charge's next labelled event lists that. The other payment stays `pending`, and is listed as such in time.

**Turned down.** Not departing from a notified key would let one charge confirm two payments. Trusting the connected account would have mended only that half.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
