# A thin event's fetch hid a refund's return

**Found by** the tester of the fixes to Stripe, a model. [An earlier fix](thin-and-full-count-one-return-twice.md) caused it, and no release had it.

**How it showed.** A thin event fetched a refund that had succeeded. It came back within the same second, and that full event got 200 and listed nothing. The merchant had 7,000 where Stripe held 10,000.

**Cause.** The fetched success was dated by the node's clock, in microseconds. Stripe dates its events in whole seconds, and its clock may be behind the node's.

**Fix.** A fetched refund gets the earliest time that it can have: its event's second, or the signature's five minutes before the fetch, whichever is later.

**What failed.** A first fix did that only for a success, and dated it after any return that was known. The tester of that fix, a model, saw a slow fetch withdraw a return that had overtaken it, and a fetched return
outlast its success. Cutting the fetch's time to whole seconds would have left the case of a clock that is ahead.

**Tests.** `StripeReturnsTest.aFetchedSuccessHidesNoReturnThatFollowsIt`, and the two after it.

**Replaced.** That left a recent return listed though a fetch had shown its success. Release 0.6.0 [orders fetches without a clock](../objects-describe-themselves.md).
