# A label that named an ended hold kept a refund from the notified payment

**Found by** an independent tester (a model).

**How it showed.** A charge was labelled with a hold that expired. A payment was recorded instead and notified of the charge. It
could be paid out in full, although the charge had been refunded or had bounced.

**Cause.** The file took the ended hold for its payment, so its losses did not count as stranded.

**Fix.** A hold that ended with no capture counts as no payment there. A connected account's file that has a loss on a hold writes
its account in the leads, since the hold may end later.

**Test.** `StripeNotifiedLossesTest.aLabelThatNamesAnEndedHoldHidesNoLoss`.

**Cost.** An event or notification of a charge that has a loss on a hold looks that hold up, and the event reads the row of leads.

**Since then,** the rule of [one holder](../one-holder-of-a-charge.md) has replaced this fix.
