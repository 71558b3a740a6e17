# Stripe's events moved money under an unconfirmed date

**Found by** a tester, a model, on a real node that had been stopped for three days.

**How it showed.** Some of Stripe's events got 503, and others were applied and dated three days back.

**Cause.** The command that saves a charge's file can carry notices too, and it was missing from the commands that wait.

**Fix.** It waits if it carries any. The file then stays as it was, so the event can simply come again.

**Test.** `HiddenStopsTest.nothingIsRecordedUnderAnUnconfirmedDate`.
