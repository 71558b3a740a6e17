# `show` and the client dropped a payment's fields

**Found by** the tester of clients and connectors, a model.

**How it showed.** A dispute that had been wholly reinstated was shown as lost, and a refund that the processor had never reported as succeeded. `--json` lacked six of the API's fields.

**Cause.** The client's `Payment` did not have them, `show` prints that record, and the console's tables left them out.

**Fix.** All three have them.

**Test.** `ReadsTest.aPaymentKeepsEveryFieldOfTheApi`, and `ConsoleTest` for `show` and the page.

**Cost.** Code that constructs a `Payment` or matches on its components must be adapted.
