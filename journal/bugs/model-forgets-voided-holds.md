# The model did not know what a voided card's hold lists

**Found by** the simulation of whole nodes, at seeds 71000000467 and 71000001060 of 86d491bc.

**How it showed.** One seed had an exception that nothing called for, and the other lacked one that was due. Both were
about charges that named a hold.

**Cause.** The ledger was right. In both seeds all clocks jumped, so the capture got 503 until the client gave up and
voided the hold. The ledger then listed the collected money as `unmatched`, as the manual says. The model assumed that
such a hold is always captured, so it took the hold's id for an unknown one, and expected `unknown_payment`.

**Fix.** The model demands `unmatched` for each fact that implies money once the hold has ended, and allows none before.
Both seeds pass at 86d491bc with only this change.

**Test.** `ExceptionCheckTest.moneyForACardsHoldIsUnmatchedOnceThatHasEndedAndNoSooner` has the story of each seed.

**Cost.** None.
