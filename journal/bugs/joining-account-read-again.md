# The past of a connected account that joined was read many times

**Found by** the tester of clients and connectors, a model, by reading.

**How it showed.** An account with over 4,000 earlier events was read from its start again and again, until healing's windows were one second wide.

**Cause.** Its whole past counted towards the window in which it joined, which was then split as too busy.

**Fix.** Those events do not count. If one of them is too large to read, the `healing_gap` names the account and not that window.

**Test.** `StripeHealingTest.theLongPastOfAnAccountThatJoinsIsReadOnce` and `anEventOfItsPastThatIsTooLargeIsListedAndHoldsUpNoOtherAccount`.

**Cost.** None.
