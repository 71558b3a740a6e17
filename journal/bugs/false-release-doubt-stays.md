# A false `contradiction` said for good that a recorded refund still counted

**Found by** a tester of the fixes, a model.

**How it showed.** With three charges and events out of order, right books kept the exception for a doubtful release. Either nothing had been recorded, or another release had ended the request.

**Cause.** A refund that a failed charge had paid out was listed just like a request that waits for its notice. And only an event of the paying charge judged the doubt again.

**Fix.** The payment's line says that such a refund has ended. An event of a failed charge that has refunds also judges the paying charge's exceptions.

**Tests.** `StripeBouncesTest.aLateReleaseLeavesNothingListedOnceAnotherReleaseHasEndedTheRequest`, and the test after it.

**Cost.** Such an event reads the payment, and needs the shard of the paying charge's file.
