# A clock that was ahead made a prevented dispute hold the money for good

**Found by** the tester of connectors, a model.

**How it showed.** The node's clock was 5 s ahead of Stripe's. A thin event fetched an open dispute, which was prevented 2 s later. Healing read that full event, and the money stayed held, with no exception.
In the same way a fetched loss seemed to follow its late win, which listed a false `contradiction`, and a fetched dismissal hid a reopening.

**Cause.** A fetched dispute was dated by the node's clock, and that date was compared with Stripe's own.

**Fix.** It gets the earliest time that it can have, [as a refund does](thin-fetch-hides-return.md): its event's second, or five minutes before the fetch, whichever is later. So it never outlasts a later state.
If that date is too early, the state's own event corrects it, since the later of two equal reports' times is kept. Thin events need `api_key`, so healing brings that event if it is dropped.

**Tests.** `StripeDisputesTest.aFetchedStateDoesNotOutlastTheNextIfStripesClockIsBehind` fails without the fix. `aStateThatWasFetchedEarlyStandsOnceItsOwnEventHasCome` holds the correction.

**Cost.** If a thin event comes late and fetches a state that is under five minutes old, the state before it may stand until the new one's own event comes.
A loss and a win in one second are a `contradiction` in thin events too, as they are in full ones.
