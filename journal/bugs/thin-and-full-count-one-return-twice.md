# A thin and a full event counted one return of a refund twice

**Found by** a tester of the fixes, a model, as a lead.

**How it showed.** A thin `refund.created` came late, when the refund had already come back, and the operator closed that exception. The full events of its success and its return then listed that it had "come back 2 times".

**Cause.** The fetched state bore the thin event's time. So the success, which was older than that state, seemed to end one return, and the next event to begin another.

**Fix.** An event about a returned refund [only causes a fetch](../objects-describe-themselves.md).

**What failed.** Dating a fetch by [its earliest possible time](thin-fetch-hides-return.md) still listed the return again for events under five minutes old. Two ways of dating it later each hid a real return.

**Tests.** `StripeReturnsTest.aReturnThatALateThinEventShowedFirstIsNotListedAgainByTheFullEvents`, and the one after it.
