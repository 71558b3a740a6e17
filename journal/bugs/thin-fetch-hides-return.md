# A thin event's fetch hid a refund's return

**Found by** the tester of the fixes to Stripe, a model. [An earlier fix](thin-and-full-count-one-return-twice.md) caused it, and no release had it.

**How it showed.** A thin event fetched a refund that had succeeded. It came back within the same second, and that full event got 200 and listed nothing. The merchant had 7,000 where Stripe held 10,000.

**Cause.** The fetched success was dated by the node's clock, in microseconds. Stripe dates its events in whole seconds, and its clock may be behind the node's.

**Fix.** A fetched success gets the earliest time that it can have: after any return that is known, in or after its event's second, and within the signature's five minutes of the fetch.
Cutting the fetch's time to whole seconds would have left the case of a clock that is ahead.

**Tests.** `StripeRefundsTest.aFetchedSuccessHidesNoReturnThatFollowsIt`, and the one after it.

**Cost.** A return whose event comes just after the fetch of the success that ended it is listed until the event of that success comes.
