# The limits of Stripe's adapter and of healing that stay

Each of these has a test that is expected to fail. A developer, a model, looked for a fix of each.

## Options that were built

All six were in one build, and none was kept. Each made its limit's test pass, except the third.

| Limit | Option | Result |
|---|---|---|
| Thin events miss a dispute's win if it opens again | Infer the win from a whole reinstatement between two withdrawals | A dispute that was prevented and opened again showed as won, which is final (`StripeFetchedDisputesTest.aDisputeThatWasPreventedAndOpensAgainIsNotWon`). It has the same transactions, so only the full event tells |
| A return and a success in one second stay listed | Let the success count as the later | A refund that succeeded and then came back in that second was not listed (`StripeLimitsTest.aReturnInTheSecondOfASuccessIsListed`). Listing is the safe side |
| A charge's file forgets a waiting refund beyond 500 | Answer 503, so that Stripe sends it again | The refund still needs its event again, and is no longer listed meanwhile (`StripeReturnsTest.aReturnThatAFullFileForgetsWhileItWaitsStaysListedUntilItIsSentAgain`). A debit can outlast Stripe's three days of retries |
| A charge that was only authorised leaves no trace of its payment | Send a notice of processing while its key has no payment | `StripeNamesTest.whatWaitedTooLongForItsPaymentIsWithdrawnOnceItIsApplied` no longer ended. We did not trace that. By reading, `reconcile` would also expect a row for a mere authorisation |
| Events wait for a sweep if a list has no dates, and the clocks are over 12 hours ahead | Go back to the last window with an event, however old | An old event went to a payment that its key made days later, which is wrong money (`LateEventsTest.anEventThatHadItsDayDoesNotGoToAPaymentMadeDaysLater`). Three more tests of healing failed |
| Healing misses an unheard account that another system keeps busy | Page through all its events | No test of those accounts failed, and the test's 50 sales took one more read. But each 100 events take one, and Stripe's smallest allocation leaves 13 a day for all such accounts. A bound on the pages only moves the limit |

## Options that were only weighed

| Limit | Option | Why not |
|---|---|---|
| Healing lists a false gap beyond 100,000 dropped events | Ask the ledger whether it has the fact | The event names only a key that has expired, and a refund's id in the ledger's own format may be another payment's too. A wrong match would hide a true gap |
| | Keep a count and a sum of hashes for each hour in place of the events | Sweeps cut their windows differently, and the list need not date its events. It would need aligned windows, and so more requests |
| A partial win that 0.6.0 took for a whole one stays so | Reread each old converted win at the upgrade | The ledger and the charge's file kept the win and not its transactions, so each would need a look-up at Stripe. Even then, nothing tells a part that was kept from a worse rate |
| Two edits of one second swap a label, and come in reverse | Remember which label an edit that changed nothing had replaced | It would tell most such pairs apart, but not beside a repeated event. Three fixes of these rules have each brought a new bug, and both moves are listed |
