# A thin and a full event counted one return of a refund twice (partly open)

**Found by** a tester of the fixes, a model, as a lead.

**How it showed.** A thin `refund.created` came late, when the refund had already come back, and the operator closed that exception. The full events of its success and its return then listed that it had "come back 2 times".

**Cause.** The fetched state bore the thin event's time. So the success, which was older than that state, seemed to end one return, and the next event to begin another.

**Fix.** A refund's fetched state is ordered by [the earliest time](thin-fetch-hides-return.md) that the fetch can have had.

**Test.** `StripeRefundsTest.aReturnThatALateThinEventShowedFirstIsNotListedAgainByTheFullEvents`.

**What stays.** The node's clock may be five minutes ahead of Stripe's. So full events that are younger than that can still list the return again (`norIfTheyAreUnderFiveMinutesOld`, which is expected to fail).
Two ways of dating the fetch later each hid a real return.

**Cost.** None.
