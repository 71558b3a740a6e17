# A charge's full file left some refunds neither followed nor listed

**Found by** a tester of the fixes and the developer of the Stripe adapter, both models.

**How it showed.** Of 620 refunds of one charge that came back, 500 were listed. A 501st refund that had to wait was listed, but the charge's next event withdrew that, and the refund never counted.

**Cause.** The limit was applied to returned refunds before they were listed. An exception whose entry had been forgotten looked settled.

**Fix.** The limit applies only to what is stored, and drops the newest. In a full file, the exception of a waiting entry stands until that entry comes again.

**Test.** `StripeReturnsTest.moreReturnsThanTheFileHoldsAreListedAllTheSame` and `aReturnThatAFullFileForgetsWhileItWaitsStaysListedUntilItIsSentAgain`.

**Cost.** The exception of a returned refund past the limit is not withdrawn by itself.
