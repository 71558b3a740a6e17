# `reconcile --processor` passed a row whose money was under another processor

**Found by** an independent tester, a model.

**How it showed.** Stripe collected a payment that had been recorded with another processor. Its report passed, though
its account in the ledger lacked that money.

**Cause.** Any payment with a row was compared, and nothing compared its processor.

**Fix.** A row of another processor's card payment differs. A wallet payment names no processor, and is compared as
before.

**Test.** `ReconcileTest.oneProcessorsReportIsComparedWithItsOwnPaymentsAndMayNameAHold`.

**Cost.** A mistyped `--processor` now exits with 4 if the report has card payments, and still says to check the name.
