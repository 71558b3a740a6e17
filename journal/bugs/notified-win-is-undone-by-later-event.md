# A notified win was undone by Stripe's next event

**Found by** an independent tester, a model.

**How it showed.** A converted dispute was won at a worse rate, and the operator notified the win with its time. An
event of the same state, dated two seconds later, took the difference again.

**Cause.** A report that is dated after a win counts as a new withdrawal, and this one was dated by its event.

**Fix.** Stripe's report of such a short win is dated by its last withdrawal. That also ends the needless exception that
it was both won and lost.

**Test.** `StripeDisputesTest.aDatedWinMakesUpForSuchAReturnThoughStripeTellsOfThatLater`.

**Cost.** None. A balance transaction with no `created`, which Stripe always gives, leaves the event's time.
