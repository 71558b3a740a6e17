# The Java client could read a key's first answer only on a stream

**Symptom.** `firstAnswer` ended with `unreadable_answer` in a client that had no stream open, as on the command line. `reconcile` uses that call too.

**Cause.** A look-up that goes as a plain request must tell the ledger's 200 from a gateway's, and did so by asking for an `id`. A first answer has none.

**Fix.** Both ways ask the call's own reader. `ConsoleTest.theConsoleAndShowFindAPayoutARefundAHoldAndABlockByTheirKeys` found it, and covers it.
