# A notification freed the waiting refund of a connected account's debit

**Found by** an independent tester (a model).

**How it showed.** A labelled debit on a connected account was refunded while pending. A notification confirmed it before Stripe's
event did, and the refunded money was paid out.

**Cause.** A notification finds a connected account's file only through the leads, and a file that had its payment never wrote its
account there.

**Fix.** A file in which anything waits writes its account in the leads. If it then finds a notification that it had missed, the
event starts again.

**Test.** `StripeNotifiedLossesTest.theWaitingRefundOfALabelledDebitOnAConnectedAccountComesFirst`.

**Cost.** An event whose refund waits reads the row of leads, and on a connected account writes it once.
