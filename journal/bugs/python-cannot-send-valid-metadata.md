# The Python client could not send a valid payment with much metadata

**Found by** an independent tester, a model.

**How it showed.** A payment with 12 fields of 500 emoji got 413.

**Cause.** The client escaped all that was not ASCII, which tripled the body.

**Fix.** It sends UTF-8, escapes only lone surrogates, and counts bytes for its limit.

**Test.** `ClientScenariosTest.aClientPaysAndRepeatsAPaymentWithTheMostMetadata`.

**Cost.** None.
