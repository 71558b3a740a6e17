# A thin and a full event counted one return of a refund twice

**Found by** a tester of the fixes, a model, as a lead.

**How it showed.** A thin `refund.created` came late, when the refund had already come back, and the operator closed that exception. The full events of its success and its return then listed that it had "come back 2 times".

**Cause.** The fetched state bore the thin event's time. So the success, which was older than that state, seemed to end one return, and the next event to begin another.

**Fix.** A refund's fetched state is ordered by the time of the fetch, as a dispute's already was.

**Test.** `StripeRefundsTest.aReturnThatALateThinEventShowedFirstIsNotListedAgainByTheFullEvents`.

**Cost.** That order rests on the node's clock, which the signature's check holds to within five minutes of Stripe's.
